# An import stored nothing after its undo

- **Found by** an independent tester (a model) of offline sync.
- **It showed** as status 0, with edits that the map lacked.
- **Cause.** The base said that they had landed, and nothing looked at the map.
- **Fix.** Import looks for an edit of each earlier round on the map. If none is left, those that were taken back are in doubt again: they clash, and `--overwrite` stores them.
- **Test.** `test_the_edits_of_an_import_that_was_undone_are_clashes_that_they_can_win`, `test_undone_additions_without_ids_come_back_once`.
- **Cost.** At least one read for each earlier round. A colleague who sets back all of a round's edits causes the same clashes.
- **A round of one addition** looks like a colleague's deletion, and a clash after each of those would block `--atomic` in everyday work. But an import that has nothing else to store can only be a repeat.
  It names the missing feature in a note, and `--overwrite` adds it (`test_an_import_of_one_addition_can_be_repeated_after_its_undo`). Its status stays 0, as a nightly job would otherwise fail for good.
