# QGIS stored new features twice

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** After a lost reply, or a save in which one feature was refused, twins lay unseen on top of each other.
- **Cause:** QGIS repeats inserts without a key.
- **Fix:** The id follows from the layer's opening and the body.
- **Test:** `tests/test_qgis_saves.py`.
- **Cost:** Two new features that are exactly alike are stored as one (`tests/test_open_qgis.py`).
- **What failed:** A feature that is changed between the two tries still comes twice: nothing ties its requests together.
