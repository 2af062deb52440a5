# A copy in an export had its lists as text

- **Found by** a developer's model test of QGIS.
- **It showed** in Shapefiles, spreadsheets and other formats without lists, for a copied or split feature and for an edited cell. A Shapefile's truth values became 0 and 1.
- **Cause.** The base undid the format's changes only for a cell that was untouched in its own row.
- **Fix.** The export records each column's [spellings](../edits-of-an-export.md#what-a-cell-stands-for), and import reads every cell by them.
- **Test.** `test_a_copy_in_a_table_keeps_the_types_of_its_original`. The model test now holds copies to their originals' types.
- **Cost.** An export with such a column reads its features once more.
- **Left.** In a column with both `12` and `"12"`, a copy of either is text. Quoting the text would change what plain exports give other programs. Exports by 0.4.0 have no such record.
- **Regression.** An independent tester (a model) could not enter `07` over a 7 in a spreadsheet's mixed column. The check for retyped cells compared what the cells meant, although both were text. It now heeds the spellings (`test_a_spreadsheets_mixed_column_takes_text_for_a_number_and_back`). `007` that has become 7 is still refused, since spreadsheets do that by themselves.
- **Second regression.** An independent tester (a model) typed `7.10` and `1E5` into a mixed column, and got 7.1 and 100000.0. A cell now counts as a number only if an export would write that number so (`test_text_that_no_export_writes_for_a_number_stays_text`). A column that is declared as JSON, as in a CSV file or a checkout, is read as before, and such text needs quotes there.
- **Narrowed.** Text such as `7.10` or `3E501` is never read as a number, yet it still made copies of the column's numbers text. Now only text that would be misread does (`test_a_copied_number_stays_one_beside_text_that_no_export_writes_for_one`).
  For the rest, the base could list each number that no text of the column spells. That list has no bound, and cannot part `12` from `"12"`, so it was not built. A refusal would also stop the copies of such text, which are right.
- **Third regression.** An independent tester (a model) copied the text `"12 "` in a Shapefile, and got the number 12. The narrowing judged the map's text, but the file holds it without spaces. Text is now judged so too (`test_a_copy_of_padded_text_in_a_shapefile_stays_text`).
