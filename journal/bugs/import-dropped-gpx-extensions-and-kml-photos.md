# Import dropped GPX extensions and KML photos

- **Found by:** an independent tester (a model), in the part on import's formats.
- **How it showed:** Of a repeated extension only the last was stored, and none of GPX 1.0's private elements or of KML's `PhotoOverlay`s. GDAL's source showed that extensions are also lost if the first comes after 200 elements.
- **Cause:** GDAL passes over them without a warning.
- **Fix:** Before GDAL reads the file, each such GPX value becomes an extension with a name of its own, and each `PhotoOverlay` a placemark. A `NetworkLink` gets a note.
- **Test:** `test_a_waypoint_keeps_its_values` and the two after it, in `tests/bulk/test_bulk_as_written.py`.
- **Cost:** Each GPX file with extensions is rewritten in memory. GDAL refuses a layer with 100 fields, which repeats now count towards.
- **Regression:** A second tester (a model) saw `ogr:type` split into `ogr_type` and, beside a `type`, `ogr_type_2`. The fix had wrongly assumed that GDAL drops that prefix. `test_a_waypoint_keeps_its_values` has the case.
