# A merge in QGIS or a spreadsheet made edits that nobody meant

- **Found by** an independent tester (a model) of files and GIS clients.
- **It showed** as a number cleared in a GeoJSON field that also has text, and `0301` stored as `301` from CSV.
- **Cause.** Typing could give the same file, so both were stored.
- **Fix.** They are unclear, so the feature is refused without `--overwrite`.
- **Test.** `test_a_merge_in_geojson_keeps_a_number_among_text`, `test_what_a_spreadsheet_makes_of_a_code_is_stored_only_on_request`.
- **Cost.** Such a change that is meant needs `--overwrite`.
