# A survivor that missed a move could not be overruled

- **Found by** an independent tester (a model), on the fixes for disks.
- **How it showed.** After the loss of the other two disks, `--replace` and `trust-disk` left the shard down until the survivor rebooted.
- **Cause.** Empty voters ignore an outdated candidate unless it is overruled, and only a replica in doubt could be.
- **Fix.** A sound replica that is outdated and has no leader counts as waiting too.
- **Test.** `RecoveryOfThree.ASurvivorThatMissedAMoveNeedsNoReboot`.
- **Cost.** None. `varde status` does not list such a replica as waiting.
