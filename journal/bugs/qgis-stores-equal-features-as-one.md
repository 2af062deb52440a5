# QGIS stored two equal new features as one, and a changed one twice

- **Found by:** the developer of the fix that caused it.
- **How it showed:** The save succeeded, and one feature was missing. After a failed save, a new feature that the user had changed was stored in both forms.
- **Cause:** The id follows from the body, and no request says where a save begins.
- **Fix:** Varde notes which replies QGIS has got and which inserts it has refused, and refuses with the reason what that leaves in doubt. See [qgis-saves.md](../qgis-saves.md).
- **Test:** `tests/gis_clients/test_qgis_saves.py`, and `test_equal_new_features_fail_the_save_with_the_reason` with the real program.
- **Cost:** Three or four small commits more for each new feature. Exactly equal features cannot be saved from one layer. A save that broke off unseen takes one more try.
- **What failed:** The two cases cannot be told apart, so the equal feature is refused and not stored, and the user must delete a first form. Without a failure that Varde sees, or without the `GET`, there is no sign at all (`tests/gis_clients/test_open_qgis.py`).
  A lone copy that is saved again after its 409 stores nothing. Through a proxy, QGIS 3.44 sent A, its `GET`, A (409) and A both for that and for a save of A and B whose B was cut off.
  It waits for the last answer before it sends B, so storing a second A would double a feature after a dropped connection, and refusing it would never let B through.
