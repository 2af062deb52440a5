# Import refused or garbled some sound files

Found by an independent tester (a model), checking the import fixes.

- **How it showed:** Text of a UTF-16 SQLite file was garbled, with exit 0. Julian days, a KMZ zipped on a Mac, commas between KML positions, and a Shapefile's date 0 or integer 12.000 were refused.
- **Cause:** The new exact readers and checks knew only the usual way to write each.
- **Fix:** Text is decoded in the database's encoding, a real number in a date column is a Julian day, a Mac's ._ files are skipped, positions are respelled for GDAL, the date 0 is null, and cutting only zeros is harmless. An integer in a date column may be of several kinds, so it is stored as it is. KML positions with only commas between them are read in threes, unless they may as well be pairs.
- **Test:** `test_sqlite_is_read_in_its_encoding_and_with_julian_days`, and the KMZ and Shapefile tests, in tests/bulk/test_bulk_dialects.py.
- **Cost:** None known.
