# Import put a view's dates and integers on other features

Found by an independent tester (a model), checking the import fixes.

- **How it showed:** With an index on such a column of a GeoPackage or SQLite view, or of a WITHOUT ROWID table, the values were shuffled, with exit 0.
- **Cause:** A second query reads the exact values, and its rows were paired with GDAL's by position. SQLite answered it from the index, since NOT INDEXED does not reach through a view.
- **Fix:** Both queries read a temporary copy, which has no index and hides the original. Ordinary tables with a key and geometry are read in place, and their keys are compared as before.
- **Test:** `test_an_index_moves_no_value_to_another_row` in tests/bulk/test_bulk_dialects.py.
- **Cost:** Temporary disk space for one copy of the layer.
