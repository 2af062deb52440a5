# QGIS exchanged the axes of three polar systems

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** A hut at 15 E was shown, and saved, at 105 W.
- **Cause:** Varde and GDAL put the easting first in EPSG:5482, 32661 and 32761, and QGIS the northing, as the register does. The tester had it the other way round. Of all EPSG systems, only these and 25 others differ between QGIS and its GDAL; four of those others were tried, and are right.
- **Fix:** QGIS gets and gives these three in its own order, in shapes, boxes and filters.
- **Test:** `tests/gis_clients/test_gis_pages.py`.
- **Cost:** None. Other clients keep the easting first, since a change would turn their coordinates in silence.
