# A sync changed rows and column types beneath QGIS

- **Found by** an independent tester (a model), who checked offline sync, and another, who checked files and desktop clients.
- **It showed** as an unsaved edit that later overwrote a colleague's vertex without a clash, and as `true` becoming 0 after a column had been widened.
- **Cause.** A sync made what came in the base of the row, while QGIS went on from the row and the types that it had read.
- **Fix.** While another program may be editing the file, deletions and new types are held. Values come in and are noted, and a later edit of one clashes. See [the decision](../checkouts-beside-qgis.md).
- **Test.** `test_sync_while_open.py`, `test_no_row_goes_and_no_type_changes_beneath_a_program_that_is_editing`, `test_an_unsaved_edit_in_qgis_clashes`, `test_the_map_gets_just_what_was_edited`.
- **Cost.** What is held needs a sync of the closed file. An edit of a value that came in needs an answer even if the user had seen it.
- **What failed.** The first fix held every change to an existing row. A tester of that fix showed that with two layers loaded they still waited after editing had stopped. Also, `--mine` brought in a whole object, so an unsaved edit overwrote a colleague's other member. Differences are now taken key by key, as the cluster merges them.
