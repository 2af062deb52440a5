# GDAL and QGIS dropped fields when a schema or sample was refused

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** During an outage, or with `-spat` on a refused layer, ogr2ogr wrote features without fields and exited with 0. QGIS saved a split without them.
- **Cause:** Both take a failed request for "there is none".
- **Fix:** QGIS's sample ends with a feature that has every field, and it opens no layer without a sample. The rest of GDAL's read is refused.
- **Test:** `tests/test_gis_pages.py`.
- **Cost:** Neither opens a layer while any shard lacks a majority.
- **What failed:** A failure that Varde does not see, such as a proxy's own 503, still costs GDAL its fields (`tests/test_open_qgis.py`). Serving only reads whose schema the host remembers would refuse sound ones after every reconnection.
