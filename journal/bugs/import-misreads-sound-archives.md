# Zip archives from Windows lost files, and a zipped GeoPackage was called damaged

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** With backslashes or a Unicode field in its names, a Shapefile was refused, and a CSV file lost its CRS and types with exit 0. A GeoPackage in WAL mode was refused.
- **Cause:** The members were listed under Python's names and looked up under GDAL's. GDAL warns when it opens a file without its WAL.
- **Fix:** GDAL lists them, and Python finds each under that name. The warning is harmless unless a `-wal` file has content, which is then named.
- **Test:** `tests/bulk/test_bulk_damage.py`.
- **Cost:** None.
- **What failed:** Reading members through GDAL lost the checksums of stored ones, and bzip2.
- **Later:** GDAL lists no member whose name starts with `/` or `../`, or has `//`. Such a zip was called unreadable, or its other members were imported alone.
  It is now copied to a nameless temporary file with plain names, which costs that room and time (`test_a_zip_whose_members_have_absolute_names_is_read`).
