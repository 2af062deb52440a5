# A sync changed rows and column types beneath QGIS

- **Found by** an independent tester (a model), who checked offline sync, and another, who checked files and desktop clients.
- **It showed** as an unsaved edit that later overwrote a colleague's vertex without a clash, and as `true` becoming 0 after a column had been widened.
- **Cause.** A sync made what came in the base of the row, while QGIS went on from the row and the types that it had read.
- **Fix.** While another program is editing the file, what comes in for existing rows is only held, as it is for rows with unsent edits. See [the decision](../checkouts-beside-qgis.md).
- **Test.** `test_nothing_changes_beneath_a_program_that_is_editing`, `test_an_unsaved_edit_in_qgis_clashes`, `test_the_map_gets_just_what_was_edited`.
- **Cost.** Those changes need a sync after the editing has stopped.
