# A long search of a workspace left out a large feature

- **Found by:** an independent tester (a model), in the part record.
- **How it showed:** The workspace had moved a river into the box, and patched it again after the first page. Pages that outlasted the recent window all got 200, without the river.
- **Cause:** The cursor's pin kept the old image, but not the edit's note, which lies where the base does. A look-up without the note took the base.
- **Fix:** An image counts whether or not its note is there.
- **Test:** `test_a_long_search_of_a_workspace_finds_a_large_feature_that_it_moved`.
- **Cost:** None.
