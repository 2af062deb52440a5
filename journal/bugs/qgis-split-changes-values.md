# A split in QGIS lost lists, types, zones and `id`

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** The new half had null for lists, text for nullable numbers, respelt times, a lost or invented `id`, and in a very wide layer no undeclared field.
- **Cause:** QGIS's cache keeps few types, GDAL guesses dates page by page, and QGIS reads no list of types in a schema.
- **Fix:** Such values are shown as text and read back on saving. A split's new half takes the properties of the old. See [qgis-saves.md](../qgis-saves.md).
- **Test:** `tests/gis_clients/test_qgis_saves.py`, `tests/gis_clients/test_gis_pages.py`, and `tests/gis_clients/test_api_qgis.py` with the real program.
- **Cost:** Lists, objects and date-times are text in QGIS. Saving text that spells JSON may need a survey, and so every shard.
- **What failed:** A number in a field that also has text becomes text when it is copied to another place, since its request is that of the text (`tests/gis_clients/test_open_qgis.py`).
