# A resumed import stored an edit again, over its correction

- **Found by:** an independent tester (a model) of files and GIS clients.
- **How it showed:** An import merged an edit and then stopped. A colleague set the value back, and `--resume` stored it once more.
- **Cause:** A merge has a random retry key, and an import that failed noted no outcomes in the base.
- **Fix:** The loader tells each record's outcome, and the base gets them however the import ends, unless it is killed. An edit in doubt that a changed feature lacks is a clash.
- **Test:** `test_a_resumed_import_does_not_repeat_a_merged_edit` and `test_an_edit_that_may_have_been_undone_is_not_stored_again_in_silence`.
- **Cost:** After a kill or a discarded workspace, an edit that never landed is a clash if a colleague has changed another field since, and the version before that is no longer kept. In an import into a workspace, any such change does it.
- **Rejected:** A lasting key for the merge. Its body depends on the map, and a run without `--resume` has other keys.
- **What went wrong:** an independent tester (a model) of this fix found that an interrupted import could not be finished: its whole chunk was in doubt, so each colleague's change of another field was a clash.
  The base now notes when the import began, and `never_landed` looks for the edit in the feature's versions since then (`test_an_edit_that_a_killed_import_never_stored_is_no_clash`). A note for each request was rejected, since the one in flight would stay in doubt.
