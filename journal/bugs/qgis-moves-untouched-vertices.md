# QGIS moved vertices that nobody had touched

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** Shared edges parted by a last bit, and `noOverlap` refused a sound edit. The new half of a split lost all but six decimals.
- **Cause:** QGIS rounds every vertex that it saves.
- **Fix:** A vertex that is the rounding of one in the old shape, in a neighbour, or in the recent past is taken for that one.
- **Test:** `tests/gis_clients/test_qgis_saves.py`, and `tests/gis_clients/test_api_qgis.py` with the real program.
- **Cost:** One or two searches for each saved shape.
