# GDAL garbled text beside lists, lost ids, and was not known inside QGIS

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** `Storgata` came as `(1:Storgata)`. Later pages lost their ids when a text id was inserted meanwhile. Through QGIS's `ogr` provider, a feature read by id came in degrees, and 2.6 as 2.
- **Cause:** GDAL types each page by itself. The kind of ids was chosen anew for each page. QGIS sends GDAL's requests under its own name.
- **Fix:** Lists go as JSON text, which GDAL parses for a field of lists. The kind of ids is chosen at the read's snapshot. An opening that begins at `/collections` is marked as GDAL's.
- **Test:** `tests/gis_clients/test_gis_pages.py`.
- **Cost:** A page with lists is rewritten.
- **What failed:** Text that looks like a date is still respelled if its page has no other: no spelling was found that GDAL leaves alone, and a refusal would also stop those who have set `OGR_GEOJSON_DATE_AS_STRING`, which does not show.
- **Later:** In a workspace the kind of ids was still chosen for each page. The first choice is now noted under the opening, and a page that would need the other gets 409 (`test_gdal_is_refused_a_first_id_that_has_become_text`).
