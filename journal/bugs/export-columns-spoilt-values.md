# Moving, retyping or dropping a column of an export spoilt every feature

- **Found by:** an independent tester (a model) of files and GIS clients.
- **How it showed:** A moved CSV column turned `0301` into 301. A lost or rewritten `.csvt` file turned numbers, lists and ids into text. GeoPandas rounded long integers. A dropped column was cleared on the map.
- **Cause:** The base had values but no types, and import compared row by row, so a missing column looked like a cleared cell.
- **Fix:** The base records each column's type by name. A CSV file is read by those, and another table is refused if they have changed. A property that no record has stays as it is. With a base of 0.4.0, which has no types, a row is refused if a value has become text or ceased to be.
- **Test:** `tests/bulk/test_bulk_export_values.py`, `test_bulk_export_model.py` and `tests/upgrade/test_released_imports.py`.
- **Cost:** Deleting a property from every feature of a GeoJSON file no longer clears it. Import says so, and null does.
- **Rejected:** Judging by the values whether a column was retyped. That cannot tell a date that became a time from an edit.
- **What went wrong:** an independent tester (a model) of this fix found that a CSV file without its WKT column now erased every geometry, that a second new column turned the first into text, and that a FlatGeobuf's cleared column counted as dropped. A spreadsheet's numbers could still become text.
  A file that has lost all its geometry is now refused, values are checked wherever the base has no type, and unset fields of such formats are nulls. So clearing every geometry of an export takes `--overwrite-all`. The tests are in `test_bulk_export_values.py`.
