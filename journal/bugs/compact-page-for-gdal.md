# A compact page was corrupt under the name of GDAL

- **Found by:** an independent tester (a model), in the part stress.
- **How it showed:** Its first four bytes were overwritten, with status 200.
- **Cause:** Compact rows were widened as if they were plain.
- **Fix:** A binary page is never GDAL's sample.
- **Test:** `tests/gis_clients/test_gis_pages.py`.
- **Cost:** None.
