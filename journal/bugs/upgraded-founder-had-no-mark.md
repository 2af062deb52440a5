# An upgraded founder did not note that its cluster had grown

- **Found by** an independent tester (a model), on the fixes for disks.
- **How it showed.** Its folder from its days alone served the old map and took a write.
- **Cause.** The mark was written only when a peer began a new run.
- **Fix.** Every start checks for known peers too.
- **Test.** `test_a_founder_that_has_grown_writes_a_missing_mark_at_its_start`.
- **Cost.** None.
