# After a huge import into an area that it had searched, a workspace could not rebase

- **Found by** an independent tester (a model), in the part core.
- **It showed** as 503 for every rebase, after two million inserts.
- **Cause.** The rebase looked up each changed feature twice or four times, 256 at a time, although it has work only for those that the workspace has edited, or whose homes its pin does not cover.
- **Fix.** With over 1,024 changes it lists the workspace's own edits, and looks up only those two kinds.
- **Tests.** `LargeRebase.HasTimeForALargeImportIntoWhatItRead`, and `test_a_rebase_over_an_import_carries_every_edit` for what must not be passed over.
- **Cost.** Such a rebase lists the edits once or twice. `EditsRequest` has a new field, so this needs format 3.
- **Left.** The review that finds the changes still has the request's time, as in a listing of conflicts. So has the look-up of features that moved in from outside the workspace's box.
- **Not fixed.** A review is one call to each shard, which reports no progress. More time for all reviews would make a stuck shard hold every commit for that long, and an unkeyed one take effect as late.
  A sound fix would page the review, and was not tried. `OpenLargeRebase.*` is the expected failure.
