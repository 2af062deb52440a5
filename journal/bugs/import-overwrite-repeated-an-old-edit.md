# `--overwrite` repeated an edit that a colleague had set back

**Found** by an independent tester (a model) of the fixes to files and GIS clients.

**Seen.** Answering one clash also stored an earlier round's edit again.

**Cause.** Setting back all of a round's edits looks like its undo, which made them clashes like any other.

**Fix.** `--overwrite` wins those only if the file has no other edits to store.

**Test.** `test_overwriting_one_clash_repeats_no_edit_that_was_set_back`.

**Cost.** After an undo and further edits it takes two imports, the first without `--atomic`.

**Tried.** Telling an undo from an edit: a feature's history does not say which a version was.
