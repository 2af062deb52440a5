# A refused save in QGIS leaves a split half done

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** Two roads were split in one save, and a colleague had changed the second. The first was shortened, the second got 412, and no new piece was sent.
- **Cause:** QGIS sends all changed shapes first, and stops at a refusal.
- **Fix:** None is possible. Through a proxy, QGIS 3.44 sent the same bodies and headers for that save as for two saves that each shorten one road, of which it reported the first as done. So to undo or hold back the first request would lose a confirmed change. To refuse it whenever any feature is stale would stop all editing of a busy map.
- **Test:** `test_a_refused_save_leaves_no_split_half_done` in `tests/gis_clients/test_open_qgis.py`, an expected failure.
- **Cost:** The pieces stay in the edit buffer until the user discards it, and the old shape in the history.
