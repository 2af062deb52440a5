# A shard waited with two sound nodes of three, behind a child that was buried before its fork

- **Found by** an independent tester (a model), in 3 of 132 random trees of splits and merges.
- **How it showed.** While one node was paused, A split off B, and B split off C. B had an election and merged back. A's leader died and the paused node resumed. C answered 503 until the dead node returned. Nothing was lost.
- **Cause.** The woken node read a request for its vote in B, and so had B's tombstone before A's log brought the fork. Applying a fork whose child has a tombstone did nothing, so no trust passed to C.
- **Fix.** Such a fork counts as a missed one, whose trust passes through tombstones.
- **Why nobody votes who should not.** The host tells itself what any peer may already tell it in a `Forks` message, and the same rule judges it: the parent is sound, and the fork is after its last barrier.
- **Model.** `tests/models/forks.pml` is new. One host learns of two forks and their ends in any order, and may restart or get an old disk twice. In its 359,000 states no replica counts after forgetting a promise.
  It fails without either condition on the parent, and without the fix it leaves C in doubt. Its first form kept facts that no rule reads, and took 82 million states.
- **Tests.** `MissedBranch.GoesOnThoughTheMiddleShardWasBuriedBeforeItsFork` got 503 in each of its seeds without the fix. `Forks.InTheLogVouchForTheHeirsOfABuriedChildUnlessTheDiskMayBeOld` also checks that a rebooted host gains nothing.
