# A merge in QGIS changed values of a checkout that nobody had touched

- **Found by** an independent tester (a model), who checked files and desktop clients, and another, who checked offline sync.
- **It showed** as house numbers that were cleared, lists that became text, and a time that moved to the day before.
- **Cause.** QGIS converts every value in a merge. It writes null for a scalar in a JSON column, quotes a list of objects, and takes a time without a zone for local.
- **Fix.** A checkout has plain text columns for these. In older files such a change is undone and named, and the column is retyped. See [the decision](../checkouts-beside-qgis.md).
- **Test.** `test_a_merge_in_qgis_keeps_every_value`, `test_values_that_qgis_would_convert_are_plain_text`, `test_what_qgis_may_have_changed_by_itself_is_put_back`.
- **Cost.** QGIS offers a text box for those fields.
- **What failed.** At first only the ledger knew such a column, by its name. A tester of the fix renamed one, and its values were stored as JSON text. The column's description now says it too (`test_a_renamed_field_keeps_the_types_of_its_values`).
