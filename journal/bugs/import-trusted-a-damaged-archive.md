# Import stored changed values from a damaged zip archive

- **Found by:** a developer, while testing the fix for archives from Windows.
- **How it showed:** With one bit flipped, a zipped Shapefile gave other values with exit 0 in 15 of 15 tries if it was stored, and in 7 of 15 if it was compressed.
- **Cause:** GDAL checks no sum of a stored member, and that of a compressed one only when it reads it through in order.
- **Fix:** Python's `zipfile` first reads the files of the chosen dataset.
- **Test:** `test_a_changed_byte_in_an_archive_is_found`.
- **Cost:** They are unpacked once more. A member in Deflate64, which Python cannot read, is summed as GDAL reads it (`test_a_changed_byte_is_found_in_deflate64`). Debian's GDAL refuses it.
