# Text that QGIS set in a mixed field of GeoJSON was stored with quotes

- **Found by** an independent tester (a model) of exports, who did not trace it.
- **It showed** with status 0: `new` was stored as `"new"`, in edited and in added features.
- **Cause.** To QGIS 3.44 such a field is JSON, so it hands GDAL the text in quotes. GDAL writes that as a string, quotes and all.
- **Fix.** In a feature that GDAL has saved, a new value of such a field that is a whole JSON string is refused without `--overwrite`. Taking the quotes off would be a guess, since GDAL writes the same for someone who means them.
- **Tests.** `test_the_quotes_that_qgis_puts_round_text_are_not_stored`, with the real QGIS, and `test_quotes_in_a_field_of_only_text_are_not_refused` against too much.
- **Cost.** Meant quotes need `--overwrite` there.
- **Left.** A number that QGIS sets there is saved as the text `"5"`, and is stored so. The file is the same as when that text is meant (`test_a_number_that_qgis_sets_in_a_mixed_field_of_geojson_stays_one`).
- **Incomplete at first.** An independent tester (a model) still got quotes in fields of objects, of mixed lists, and of dates beside times, which are JSON to GDAL too. All are checked now (`test_quotes_are_refused_in_every_field_that_is_json_to_gdal`). The check for cleared values was not widened, since it would refuse a plain edit (`test_a_field_of_objects_can_be_cleared`).
