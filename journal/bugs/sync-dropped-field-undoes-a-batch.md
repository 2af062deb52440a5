# A dropped field took back the edits of a cut-off sync

- **Found by** an independent tester (a model), who checked files and desktop clients.
- **It showed** as an old value that was written over the edit that had landed.
- **Cause.** The column was filled again from the bases alone.
- **Fix.** The batch that is under way comes first.
- **Test.** `test_a_dropped_field_takes_back_nothing_that_was_sent`.
- **Cost.** None.
