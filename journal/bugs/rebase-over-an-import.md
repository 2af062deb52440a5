# After a huge import into an area that it had searched, a workspace could not rebase

- **Found by** an independent tester (a model), in the part core.
- **It showed** as 503 for every rebase, after two million inserts.
- **Cause.** The rebase looked up each changed feature twice or four times, 256 at a time, although it has work only for those that the workspace has edited, or whose homes its pin does not cover.
- **Fix.** With over 1,024 changes it lists the workspace's own edits, and looks up only those two kinds.
- **Tests.** `LargeRebase.HasTimeForALargeImportIntoWhatItRead`, and `test_a_rebase_over_an_import_carries_every_edit` for what must not be passed over.
- **Cost.** Such a rebase lists the edits once or twice. `EditsRequest` has a new field, so this needs format 3.
- **The review** that finds the changes was [mended later](review-outlasts-every-request.md).
