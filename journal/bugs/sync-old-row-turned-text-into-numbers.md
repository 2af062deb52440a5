# A row from before a widening turned text into numbers

**Found** by an independent tester (a model) of the fixes to files and GIS clients.

**Seen.** After a sync had made a column one of JSON, a save of rows read earlier changed the untouched text `"12"` to 12 on the map.

**Cause.** The fix that lets text be mended to a number took every cell without quotes for an edit.

**Fix.** The file records when a column was widened. For 7 days, a row or layer that is saved whole has such cells spelt anew, also truth values and times. One row with no other change may have been saved for just that, and clashes.

**Test.** `test_a_row_that_was_read_before_its_column_was_widened_keeps_its_value`, `test_a_row_that_differs_only_by_an_old_spelling_is_a_clash`.

**Cost.** In those days, a script that mends such text along with another field of its row finds the quotes put back.

**Tried.** At first any text that parsed as the same time counted as an old spelling, so a sync undid a mended `20200105`, or a zone that was added. An independent tester (a model) showed that.
Only a value that a column of dates can hold has one now (`test_a_date_can_be_mended_in_a_column_that_was_just_widened`).
