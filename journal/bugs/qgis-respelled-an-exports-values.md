# QGIS changed untouched values of GeoJSON and GeoPackage exports

- **Found by:** an independent tester (a model) of files and GIS clients, for lists in a GeoPackage. The rest showed when awkward values were put through the real QGIS.
- **How it showed:** Any save of GeoJSON stored `2020/01/02` as `2020-01-02`, cut times to milliseconds, and made a truth value among numbers 1. A merge in a GeoPackage cleared fields of mixed types, and made lists text.
- **Cause:** GDAL gives each property of GeoJSON one type. QGIS takes a JSON column for one of maps, and converts a GeoPackage's times to UTC.
- **Fix:** In a record that GDAL has written, a value that is GDAL's form of the exported one is untouched. So is a list's own text in a table. A GeoPackage has mixed types and other times than UTC in text columns, and its metadata names the former.
- **Test:** `test_what_gdal_retypes_in_geojson_is_no_edit_unless_the_user_types_it`, `test_a_geopackage_has_no_columns_that_qgis_spoils` and `test_real_qgis_changes_only_what_its_user_does`.
- **Cost:** Other programs see those columns as text. GDAL's records are known by their spacing, so in a file that is formatted anew afterwards the respellings count as edits.
- **Rejected:** Passing over such respellings in any GeoJSON. A script that tidies dates would have its edits dropped.
