# Times that were respelled in GeoJSON were dropped

- **Found by** an independent tester (a model) of exports.
- **It showed** when `8:00` was changed to `08:00` in QGIS: nothing was stored.
- **Cause.** Any other spelling of the same time counted as GDAL's.
- **Fix.** Only what GDAL writes does, which has every part in full, and not in a column that has words, which GDAL reads as text.
- **Test.** `test_a_time_that_is_respelled_in_a_column_of_text_is_an_edit`.
- **Cost.** None measured.
- **Left.** `8:00` changed to `08:00:00` in a column without words is just what GDAL 3.6 does by itself, and is still passed over.
