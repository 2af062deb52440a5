# `varde admin rescue` believed an old answer, and kept them all

**Found by** an independent tester (a model). Both faults came with keeping the answers for [crowded places](rescue-skipped-torn-features.md).

| Showed as | Cause | Fix |
| --- | --- | --- |
| A feature that was deleted, and put back while the rescue ran, was listed as lost. Loading the file undid a later edit of it | A kept answer lacked it, and a fresh read by id had it | Kept answers only name suspects. One fresh search for each place follows, and a feature is lost only if its id has the same version before and after that |
| 2,000 overlapping squares took 160 MB, and 8,000 took 2 GB | Each square's first vertex had an answer of its own, with all the others in it | One version is kept for each feature, whatever answers it was in, and only for one layer of one copy. A feature is searched for at its middle if it lies there, so that overlapping ones share a search |

One more search just before the verdict is not enough. After the read by id, it takes a deletion in between for a loss, and loading the file revives the feature. Before it, the first fault stays, with a shorter window.
It would also search a crowded place once for each feature that was lost there.

**Tests.** `test_an_edit_during_the_rescue_does_not_pass_for_a_loss` listed five sound features without the fix. `test_features_that_overlap_share_their_answers` counted 62 searches for 60 squares.
