# The revert of a batch erased a commit between its writes

**Found** by an independent tester (a model) of long edits, history and the feed.

**Seen.** A job patched a road twice, and a colleague corrected its name in between. The revert brought the old name back, with no clash.

**Cause.** Only the batch's first and last change to each feature were looked at.

**Fix.** The shard divides the batch's changes into runs that nobody interrupted. With several, the feature is a clash, whose base is the runs laid over each other. So `merge` keeps the colleague's change.

**Test.** `test_a_commit_between_two_writes_of_a_batch_is_a_clash`.

**Cost.** A field in format 5.

**What failed.** The first fix marked such a feature, but the coordinator never read the mark. So there was no clash if the batch had overwritten the colleague's change. A tester of the fix (a model) found that.
