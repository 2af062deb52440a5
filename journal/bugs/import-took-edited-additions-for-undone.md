# Import took edited additions for undone

**Found** by an independent tester (a model) of the fixes to files and GIS clients.

**Seen.** Features added with `--allow-duplicates` clashed once a colleague had edited them, and `--overwrite` doubled them.

**Cause.** Their ids are unknown, so they were sought by content, and not finding them counted as their absence.

**Fix.** An addition without an id is undone only if the history shows its deletion.

**Test.** `test_additions_that_a_colleague_has_edited_are_not_taken_for_undone`.

**Cost.** An undo of such additions went unnoticed again, until [the base had their ids](import-did-not-know-its-additions.md).
