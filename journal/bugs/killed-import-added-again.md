# A killed import added a deleted feature again

- **Found by** a developer, while fixing the same fault for edits.
- **It showed** when a colleague deleted the feature before the next run.
- **Cause.** An addition in doubt was sent whenever the map lacked it.
- **Fix.** It is a clash if its history shows a deletion since, or no longer reaches that far. The base records each run's workspace, since additions to one that was not committed are in no doubt.
- **Test.** `test_an_addition_of_a_killed_import_stays_deleted`, and `test_an_addition_that_a_killed_import_never_stored_is_no_clash` against too much.
- **Cost.** Up to four reads for each addition in doubt. Past the history and without `--resume`, one that never landed needs `--overwrite`.
