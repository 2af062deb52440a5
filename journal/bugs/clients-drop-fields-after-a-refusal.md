# GDAL and QGIS dropped fields when a schema or sample was refused

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** During an outage, or with `-spat` on a refused layer, ogr2ogr wrote features without fields and exited with 0. QGIS saved a split without them.
- **Cause:** Both take a failed request for "there is none".
- **Fix:** QGIS's sample ends with a feature that has every field, and it opens no layer without a sample. The rest of GDAL's read is refused.
- **Test:** `tests/gis_clients/test_gis_pages.py`.
- **Cost:** Neither opens a layer while any shard lacks a majority.
- **What failed:** A failure that Varde does not see, such as a proxy's own 503, or a refusal by another host than the next request reaches, still costs GDAL its fields (`tests/gis_clients/test_open_qgis.py`).
  We made a first page need proof that the layer's schema was served: the host's memory, or a note in the cluster. An independent tester (a model), in the part clients, found three regressions, so it was undone:
  - A plain client with GDAL's habits got 400 at every `items` link (`test_a_client_with_the_habits_of_gdal_needs_no_schema`).
  - Where the note could not be written, as on a full disk, another thread refused only the sample, and GDAL inside QGIS silently lost every field.
  - An open layer went blank at times once its note had expired.

  It gained little, since a lost sample costs GDAL every field even with the schema. The sample's request is that of the first page, so Varde then sees just what `ogrinfo -so` sends.
  Only a request with `bbox` or a filter could be told apart, by a proof with the same faults.
