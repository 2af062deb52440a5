# QGIS showed other rows for `a AND TRUE` and `LIKE '%2020'`

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** The first showed every row, and the second the row " 20".
- **Cause:** QGIS sends only the constant of the first, and leaves the `%` of the second unescaped.
- **Fix:** Most layers are not offered CQL2. A pattern that may have lost its `%` is refused. See [qgis-filters.md](../qgis-filters.md).
- **Test:** `tests/gis_clients/test_gis_pages.py`, and `tests/gis_clients/test_api_qgis.py` with the real program.
- **Cost:** A small commit for each layer that is opened.
- **What failed:** With a keyword's field or a declared date, the faults in docs/guides/clients.md remain: their requests are those of right filters. `tests/gis_clients/test_open_qgis.py` shows each with the real program, and what the server answers.
