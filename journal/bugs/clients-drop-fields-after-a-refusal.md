# GDAL and QGIS dropped fields when a schema or sample was refused

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** During an outage, or with `-spat` on a refused layer, ogr2ogr wrote features without fields and exited with 0. QGIS saved a split without them.
- **Cause:** Both take a failed request for "there is none".
- **Fix:** QGIS's sample ends with a feature that has every field, and it opens no layer without a sample. The rest of GDAL's read is refused.
- **Test:** `tests/test_gis_pages.py`.
- **Cost:** Neither opens a layer while any shard lacks a majority.
- **Later:** A proxy's own 503, or a refusal by another host than the next request reaches, still cost GDAL its schema. So a first page now needs proof that the layer's schema was served:
  the host's memory, or a note in the cluster. GDAL 3.6 and 3.12 exit with 1 when a proxy drops the schema's request, and read as before otherwise, also inside QGIS
  (`test_gdal_gets_features_at_any_node_only_if_one_has_served_their_schema`). It costs a small commit for each layer that GDAL opens, and `-oo IGNORE_SCHEMA=YES` is refused.
- **A regression of that,** found by an independent tester (a model) in the part clients: a client with GDAL's habits, such as OkHttp with the same `Accept`, got 400 at every `items` link.
  The proof is now asked only of GDAL's own agent, and of QGIS's with GDAL's way of opening and its exact `Accept` (`test_a_client_with_the_habits_of_gdal_needs_no_schema`).
  So GDAL 3.6, or a renamed one, again goes on when a proxy drops its schema's request. What Varde then sees is what a sound client may send (`tests/test_open_qgis.py`).
- **No fix is possible** for a sample that is lost in that way (`tests/test_open_qgis.py`). Its request is that of the first page, so Varde then sees just what `ogrinfo -so` sends.
  GDAL then lacks the fields that a schema cannot give it.
