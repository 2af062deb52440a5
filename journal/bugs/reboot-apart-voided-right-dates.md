# A reboot of nodes that had started apart voids right dates

- **Found by** an independent tester (a model) of the fixes to dates.
- **Shows as** 400 for every date since a rack went down, although no clock was ever wrong. 0.4.0 answered them.
- **Cause.** A guess of the date that a reboot has made impossible to check counts as wrong.
- **Tried, and undone.** It counted as wrong only on evidence: it lay after the next start, the wall clock was set before the reboot, or that clock was wrong after it.
  A wrong clock that is set during that very reboot then left wrong dates, as in 0.4.0. That case has [a twin](../what-no-node-can-tell.md#dates) with right clocks, so one of the two must lose, and a refusal is the lesser harm.
- **Test.** `Dates.AreTrueOrRefusedWhereNodesRestartBeforeTheyMeetAMajority` demands the refusal.
- **Then.** A tester of that undoing (a model) lost the dates of a node's whole absence, although it had only taken a peer's word. Such a word is now dropped after a reboot (`Dates.OutlastTheAbsenceOfANodeThatHadOnlyAPeersWord`). That left [wrong dates](guess-died-with-its-node.md), until peers said whether their word was a guess.
