# One number of 20 digits in a Shapefile rounded its whole column

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** With exit 0, different keys of 19 digits were stored as one real number.
- **Cause:** GDAL makes a column real, without a warning, if one of its integers is from 2^63.
- **Fix:** The cells of a real column without decimals are read from the `.dbf` file. A record with an integer that Varde cannot hold exactly is refused.
- **Test:** `test_a_shapefile_keeps_integers_of_20_digits`.
- **Cost:** A second read of such cells.
