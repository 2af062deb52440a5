# After an override, the empty nodes outvoted the survivor

- **Found by** an independent tester (a model), on the operator's tools, and by `RecoveryOfSeven` once other changes had shifted its seeds.
- **How it showed.** After the documented recovery, 10 to 200 of 5,100 features were gone, and the survivor had discarded them.
- **Cause.** Both replacements applied an old fork from the parent's log, so had the child as it was born. Overruled, they were a majority without the survivor.
- **Fix.** Where new disks are a majority of the votes, every reachable voter must grant the trial, and every voter if the candidate's own disk is new.
- **Test.** `RecoveryAfterSplits.*` and `RecoveryOfSeven`, which now demands every house that is not in an area named as lost.
- **Cost.** Such a shard waits while its survivor is down.
