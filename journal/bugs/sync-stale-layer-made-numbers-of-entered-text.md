# Text that was entered in a stale layer became a number

- **Found by** an independent tester (a model) of the fixes to checkouts.
- **It showed** when a program read a column of text, a sync made it one of JSON, and the program then saved `14` in it.
- **Cause.** Only untouched cells were read in the old spelling.
- **Fix.** One old spelling in a layer that was saved whole shows how all of it was read, so what was entered there is text. Without that sign the edit is a clash, which names the cause.
- **Tests.** `test_text_that_is_entered_in_a_layer_from_before_a_widening_stays_text`, `test_text_that_is_edited_in_a_row_from_before_a_widening_is_a_clash`.
- **Cost.** For 7 days after such a sync, a script that does mean the number must answer a clash. QGIS saves single cells, and gets none.
- **Left.** A new row without that sign is read as the column says.
