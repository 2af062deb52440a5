# Import called sound GML and GPX damaged

- **Found by** an independent tester (a model) of the fixes to files.
- **It showed** for GML with `gml:name`, `gml:description` or `gml:identifier`, and for a track's points with Garmin's heart rate.
- **Cause.** Import takes GDAL's warnings for damage. GDAL warns of those three fields when it scans GML a second time for the CRS. It types a nested GPX extension by the text inside, and then cannot read its XML as a number.
- **Fix.** That warning counts as harmless, and a nested extension is marked as text.
- **Test.** `test_the_properties_that_gml_itself_defines_are_read`, `test_a_waypoint_keeps_its_values`.
- **Cost.** None measured. A nested extension is stored as its XML, as it was if it held words.
