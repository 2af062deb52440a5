# A reboot of nodes that had started apart voided right dates

- **Found by** an independent tester (a model) of the fixes to dates.
- **Showed as** 400 for every date since a rack went down, although no clock was ever wrong. 0.4.0 answered them.
- **Cause.** A guess of the date that a reboot had made impossible to check counted as wrong.
- **Fix.** It counts as wrong only on evidence: it lies after the next start, the wall clock was set before the reboot, or that clock is wrong after it.
- **Tests.** `Dates.AreTrueOrRefusedWhereNodesRestartBeforeTheyMeetAMajority` and `Dates.AreRefusedWhereSlowClocksWereSetBeforeARebootApart`.
- **Cost.** A wrong clock that is set during that very reboot can leave wrong dates, as in 0.4.0. It has [a twin](../what-no-node-can-tell.md#dates) with right clocks.
