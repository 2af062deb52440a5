# Import dropped the linked parts of a GML geometry

- **Found by:** an independent tester (a model), in the part on import's formats.
- **How it showed:** A `curveMember` that was an `xlink:href` was missing from the stored geometry, with exit status 0.
- **Cause:** GDAL skips an empty member without a warning, and the survey ignored links inside a geometry.
- **Fix:** The layer is refused, with the link. So is a geometry in an application's `boundedBy`, which GDAL skips, and a record whose geometry the schema lacks. Geometries are now told apart by their whole path, so a second one deeper in a feature is read, where it was refused.
- **Test:** `test_gml_that_would_be_misplaced_or_lose_a_part_is_refused`, `test_a_geometry_that_the_schema_lacks_is_not_dropped` and `test_a_second_geometry_may_lie_deeper_in_the_feature`, in `tests/bulk/test_bulk_gml.py`.
- **Cost:** Valid files are refused: see `tests/bulk/test_open_gml.py`.
- **Tried:** Nothing was built to follow links. GDAL's resolver writes a copy beside the file and fetches remote links, and one of our own would have to hold every geometry and carry each part's CRS along.
