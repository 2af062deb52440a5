# OWSLib deleted `B` for `B#1`, and QGIS could not open `område`

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** The wrong feature was deleted, and a layer was invalid.
- **Cause:** OWSLib does not escape ids, and QGIS passes a collection's URL through Latin-1.
- **Fix:** OWSLib is shown escaped ids as QGIS is, and may send them back in a feature. QGIS is listed such collections escaped.
- **Test:** `tests/gis_clients/test_gis_pages.py`.
- **Cost:** Those ids look escaped.
- **What failed:** An id that the user types unescaped never reaches Varde whole.
