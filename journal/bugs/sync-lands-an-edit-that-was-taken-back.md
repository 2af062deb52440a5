# An approved edit landed although it had been taken back

- **Found by** an independent tester (a model), who checked offline sync.
- **It showed** as a value on the map that the file no longer had.
- **Cause.** A sync committed the workspace before it compared it with the file.
- **Fix.** It first discards a workspace of which any edit has been replaced or taken back.
- **Test.** `test_an_edit_that_was_taken_back_does_not_land_when_approved`.
- **Cost.** The rest of its edits need a new approval.
