# QGIS stored new features twice

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** After a lost reply, or a save in which one feature was refused, twins lay unseen on top of each other.
- **Cause:** QGIS repeats inserts without a key.
- **Fix:** The id follows from the layer's opening and the body.
- **Test:** `tests/gis_clients/test_qgis_saves.py`.
- **Cost:** It caused [qgis-stores-equal-features-as-one.md](qgis-stores-equal-features-as-one.md).
