# An import that was resumed after an upgrade offered an undo of only a part

- **Found by:** an independent tester (a model) of the operator's tools.
- **How it showed:** The printed command left all that the first run had stored.
- **Cause:** Each run decided by itself whether to send a batch's name, which 0.3.0 does not take.
- **Fix:** The logbook records whether the first run did, and later runs follow it.
- **Test:** `test_no_undo_is_offered_for_a_part_of_an_import`.
- **Cost:** One more note for an import with `--allow-duplicates`.
