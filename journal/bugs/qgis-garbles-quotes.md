# QGIS turned each quote into a backslash

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** Text with `"` was shown and saved wrongly, and text that ended in a backslash cut a layer short.
- **Cause:** QGIS's removal of spaces misreads those two escapes.
- **Fix:** It gets them as `\u0022` and `\u005c`, in names and ids too.
- **Test:** `tests/gis_clients/test_gis_pages.py`, and `tests/gis_clients/test_api_qgis.py` with the real program.
- **Cost:** One more pass over its pages.
