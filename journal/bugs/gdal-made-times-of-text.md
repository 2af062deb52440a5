# GDAL made times of untouched text in GeoJSON

- **Found by** a developer, who probed which values GDAL respells.
- **It showed** with GDAL 3.6, whose save turns `8:00 to 16:00` into `08:00:00` and `1/2/3` into `2001-02-03`. Import stored those as edits. GDAL 3.12 leaves both alone.
- **Cause.** Import knew only the respellings of whole dates and times.
- **Fix.** A feature is refused without `--overwrite` if such text has become the date or time that it begins with. A user may have tidied it so, which is why it is not passed over.
- **Test.** `test_text_that_gdal_takes_for_a_time_is_never_stored_as_one`.
- **Cost.** That user needs `--overwrite`.
