# Work on a feature with many versions took the square of their number

**Found** by an independent tester (a model) who checked a record of requests.

**Seen.** Beside a gauge with 12,000 to 90,000 versions, a batch's revert and a commit with one old receipt got 504 on every try, and an undelete stopped its shard for seconds at a time.

**Cause.** Finding a version by its time went through all of the feature's versions, in memory and in files, and charged no effort for that. A batch's scan also listed them all for each of them.

**Fix.** A memtable keeps a timeline of each long chain that it is asked about. A file skips the ids of the tree nodes whose times do not fit. The scan looks only at versions that begin or end at one of the batch's times.
A second tester found that a batch which itself wrote the gauge 5,000 times still got 504. The scan now passes over a version that follows one of the batch's, and that revert takes 0.1 s. See `test_a_batch_that_wrote_one_feature_very_often_is_reverted`.

**Test.** `StoreTest.FindsEachOfAFeaturesManyVersionsWithoutPassingTheOthers` bounds the effort charged, so it guards the fix but cannot show the uncharged work of before. The tester's commit went from 504 to 0.13 s, and the undelete from 91 s to 7 s.

**Cost.** 64 bytes for each such version in memory. In a file, a look-up still passes one block of ids for every 128 versions, and all versions of a feature that jumps about.
