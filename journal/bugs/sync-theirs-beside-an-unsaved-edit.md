# An unsaved edit overwrote a colleague after `--theirs`

**Found** by an independent tester (a model) of the fixes to checkouts.

**Seen.** A clash was answered with `--theirs` while QGIS had an unsaved edit of that geometry. Saving it undid the colleague's change, with no clash.

**Cause.** What an answer writes beneath an open file was recorded only if the user's side was kept.

**Fix.** It is recorded for every answer.

**Test.** `test_a_dropped_edit_does_not_return_with_an_unsaved_one`.

**Cost.** The next edit of that value clashes once more, unless the closed file is synced first.
