# TopoJSON lost features, geometries and spellings

- **Found by:** an independent tester (a model) of files and GIS clients.
- **How it showed:** Geometries with heights were empty, two features were missing, and text like a date was respelled.
- **Cause:** GDAL's driver does that without a warning.
- **Fix:** The converter takes the properties from the JSON, and refuses a file with heights or with objects that GDAL skips.
- **Test:** `test_topojson_is_read_exactly_or_refused`.
- **Cost:** The file is parsed twice.
