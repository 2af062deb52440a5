# KML import dropped placemarks of a schema's kind

Found by an independent tester (a model), checking the import fixes.

- **How it showed:** Features named after a Schema with parent Placemark, as in KML 2.0 and 2.1, were left out with exit 0, or gave a traceback.
- **Cause:** The converter removes schemas before GDAL reads the file, and libkml needs them to know those elements.
- **Fix:** The converter takes their fields and renames them to Placemark. A layer that is then missing is refused in words.
- **Test:** `test_a_placemark_of_a_schemas_kind_is_stored` in tests/bulk/test_bulk_dialects.py.
- **Cost:** None known.
