# A split that QGIS finished after an outage was rounded

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** If the save was repeated over four minutes later, the new piece's untouched vertices had six decimals.
- **Cause:** The old shape was only in recent history.
- **Fix:** Before it changes a shape, a layer's write keeps the old one as long as a retry record, under the hash of the new one. An insert looks it up for the features around it that have changed since the opening.
- **Test:** `test_a_split_keeps_its_vertices_when_history_has_lost_them`.
- **Cost:** One more commit for each changed line or polygon, whose old shape and values stay for seven days, also if its collection is deleted. Up to 32 reads for each insert. A new layer of records, in format 3.
- **What failed:** A piece whose box does not touch the shortened feature, or a shape of over 1 MB, is still rounded (`tests/gis_clients/test_open_qgis.py`). Records are found only by name, and a list of all that a layer has changed would have each insert read them all.
  The first version kept no values and took the present ones. A tester showed that a piece then lost its types if the other half was edited in the same save.
