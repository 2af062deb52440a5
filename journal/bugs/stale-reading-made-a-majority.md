# A stale reading of one clock made a majority with another

- **Found by** `Dates.AreTrueRightAfterABurstOfLeaps`, in 9 seeds of 20.
- **It showed** as a `time` an hour ahead in a history, although only one clock of three was ever wrong at once.
- **Cause.** A host counted the last reading of a clock that had since been put right, together with another that had just gone wrong.
- **Fix.** When any clock steps by over half a second, its own included, a host drops the readings that had strayed the same way. They count again once they are heard again.
- **Cost.** A true step of a majority can take one more round of pings or heartbeats to be followed.
- **Tests.** `Dates.AreTrueWhereOneClockGoesWrongJustAsAnotherIsPutRight`, which was an expected failure, and `ClockOfFive.MakesNoMajorityOfClocksThatWereNeverWrongTogether`.
- **What stays.** Errors of under half a second, and a clock that is already wrong when it is first heard.
