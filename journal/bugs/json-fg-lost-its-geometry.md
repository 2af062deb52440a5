# JSON-FG was stored without its geometry

- **Found by:** an independent tester (a model) of files and GIS clients.
- **How it showed:** Every feature had a null geometry, with exit status 0.
- **Cause:** It was in `place`, which GeoJSON takes for a foreign member.
- **Fix:** A feature with a `place` and no geometry is refused. One with both is valid GeoJSON, and is read as that.
- **Test:** `test_a_json_fg_feature_is_not_stored_without_its_place`.
- **Cost:** A search of the text of each feature without geometry.
