# Text that was entered in a stale layer became a number

- **Found by** an independent tester (a model) of the fixes to checkouts.
- **It showed** when a program read a column of text, a sync made it one of JSON, and the program then saved `14` in it.
- **Cause.** Only untouched cells were read in the old spelling.
- **Fix.** One old spelling in a layer that was saved whole shows how all of it was read, so what was entered there is text. Without that sign the edit is a clash, which names the cause.
- **Tests.** `test_text_that_is_entered_in_a_layer_from_before_a_widening_stays_text`, `test_text_that_is_edited_in_a_row_from_before_a_widening_is_a_clash`.
- **Cost.** For 7 days after such a sync, a script that does mean the number must answer a clash. QGIS saves single cells, and gets none.
- **Left.** A new row without that sign is read as the column says.
- **Regression.** Another tester (a model) took the quotes off `"12"` in a layer read after the sync. That passed for an old spelling, so her 4 in place of a 3 was stored as text. Now a row that still has a number which it never had as text shows that the layer is fresh, and the lost quotes are a clash. Without such a row, the edit of the number is the clash (`test_a_number_that_is_edited_in_a_layer_from_after_a_widening_stays_one`).
