# A stale save from QGIS overwrote a colleague's work

- **Found by:** the known bugs, and an independent tester (a model) in the part clients.
- **How it showed:** A moved vertex, a changed value and a renamed road were lost, and QGIS reported success.
- **Cause:** QGIS sends no condition.
- **Fix:** A token in its URLs tells when the layer was opened; see [qgis-saves.md](../qgis-saves.md). It holds in workspaces too, also after a rebase.
- **Test:** `tests/gis_clients/test_qgis_saves.py`, and `tests/gis_clients/test_api_qgis.py` with the real program.
- **Cost:** A read and a second commit for each write. After a refusal the layer must be added again. Until an upgrade has ended, QGIS cannot change or delete on the live map.
- **What failed:** A reload cannot be told from panning, so it does not lift the refusal.
