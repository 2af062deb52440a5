# QGIS deleted and edited other features than were chosen

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** Under a long layer filter, a save changed the wrong features and reported success.
- **Cause:** The receipt and links came before the features. GDAL sorts a page whose features begin after 6,000 bytes, and QGIS pairs them with ids by position.
- **Fix:** QGIS and GDAL get the features first.
- **Test:** `tests/gis_clients/test_gis_pages.py`.
- **Cost:** None.
