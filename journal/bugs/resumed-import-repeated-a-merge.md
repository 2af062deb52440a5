# A resumed import stored an edit again, over its correction

- **Found by:** an independent tester (a model) of files and GIS clients.
- **How it showed:** An import merged an edit and then stopped. A colleague set the value back, and `--resume` stored it once more.
- **Cause:** A merge has a random retry key, and an import that failed noted no outcomes in the base.
- **Fix:** The loader tells each record's outcome, and the base gets them however the import ends, unless it is killed. An edit in doubt that a changed feature lacks is a clash.
- **Test:** `test_a_resumed_import_does_not_repeat_a_merged_edit` and `test_an_edit_that_may_have_been_undone_is_not_stored_again_in_silence`.
- **Cost:** After a kill or a discarded workspace, an edit that never landed is a clash if a colleague has changed another field.
- **Rejected:** A lasting key for the merge. Its body depends on the map, and a run without `--resume` has other keys.
