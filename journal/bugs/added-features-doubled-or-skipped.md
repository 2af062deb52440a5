# Features added to an export were doubled or skipped in later rounds

- **Found by:** an independent tester (a model) of files and GIS clients. The manual admitted the third case.
- **How it showed:** Where the server makes ids, a new column added earlier additions again, a second equal feature was skipped, and an edit of an added feature doubled it.
- **Cause:** The base knew such a feature by the hash of its bytes.
- **Fix:** The survey pairs each earlier addition with one record of the same content. If one is left over, the unpaired records may be edits of it, and are refused.
- **Test:** `test_a_new_column_adds_no_feature_again`, `test_a_second_feature_like_one_that_was_added_is_not_skipped` and `test_an_edit_of_an_added_feature_does_not_double_it`.
- **Cost:** Once an added feature is removed from the file, further additions need `--allow-duplicates`.
