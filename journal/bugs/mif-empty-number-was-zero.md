# An empty number in a MIF file was stored as 0

- **Found by:** an independent tester (a model) of files and GIS clients.
- **How it showed:** A well of unknown depth was 0 m deep.
- **Cause:** GDAL reads an empty cell as 0.
- **Fix:** The converter reads the `.mid` file beside GDAL, and makes those null.
- **Test:** `test_an_empty_number_of_a_mif_file_is_null`.
- **Cost:** That file is read once more.
