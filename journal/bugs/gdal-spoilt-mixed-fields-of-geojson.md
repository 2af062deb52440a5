# GeoJSON that GDAL had saved overwrote untouched values of mixed fields

- **Found by** an independent tester (a model) of the fixes to files.
- **It showed** with status 0, after an edit of another field. `"oak"` beside a list became `["oak"]`. With GDAL 3.6, 9 beside text became `"9"`, and `"12A"` became 12.
- **Cause.** GDAL gives a field one type, or in 3.6 reads as much of each text as is JSON. Import knew only its respelling of dates and truth values.
- **Fix.** In a field that the export had with several types, a value that is whole but has become text or a list is no edit, and a note names the field. Text that has been cut is refused without `--overwrite`, since a user may also change `12A` to 12.
- **Test.** `tests/bulk/test_bulk_export_mixed.py`. Once, every pair of 33 awkward values was also saved once and three times by GDAL 3.6, and none changed on the map. That showed that a date beside a time of day is a mixture too.
- **Cost.** In such a field of a file that GDAL has saved, a deliberate change of 7 to `"7"` or `[7]` is not stored.
- **Tried.** To ask whether the saved column has lost a type. GDAL 3.6 swaps them, so it is as mixed as before.
- **Left.** GDAL 3.6 also cuts a newly typed `14B` to 14, before import sees it.
- **Regression.** An independent tester (a model) could not shorten `3-5` to `3` in a field that also had `1:50`, since these counted as a date and a time. A date now needs three parts, as it does for GDAL (`test_a_range_beside_a_ratio_is_no_mixture`). With `1-2-3` such an edit still takes `--overwrite`.
