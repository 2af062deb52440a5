# `--overwrite` undid a colleague's changes to other fields

- **Found by:** an independent tester (a model) of files and GIS clients.
- **How it showed:** After an import through a workspace, a second edit with `--overwrite` put the whole feature back as exported.
- **Cause:** An edit that had perhaps landed made import forget what the next was made to, so it sent the whole feature.
- **Fix:** The base keeps each such edit, and the id of its workspace, so that it counts as landed once that is committed. Otherwise the merge is made from the last certain state and from each of them, and is a clash unless the results agree.
- **Test:** `test_overwriting_an_edit_in_doubt_keeps_a_colleagues_other_changes` and `test_what_has_landed_through_a_workspace_is_not_sent_again`.
- **Cost:** Two more merges for each edit in doubt.
