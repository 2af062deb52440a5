# An open layer showed a colleague's fraction as NULL, or cut it

**Found** by an independent tester (a model), in the part GIS clients.

**Seen.** After 2.75 and `12B` were stored in fields of integers, an open QGIS layer showed NULL, and GDAL 2 and 12.

**Cause.** A layer's types are fixed when it opens, and nothing compared its pages with them.

**Fix,** for GDAL. What each field can hold is recorded under the opening, from the very definitions that the client gets. A page with newer rows is checked against that, and gets 409 if one does not fit.

**Test.** `test_only_gdal_is_refused_a_value_that_it_cannot_hold`. For QGIS it is [still open](qgis-saved-a-part-after-a-fraction.md): `test_an_open_layer_shows_a_colleagues_fraction_or_nothing`.

**Cost.** A small commit for each opened layer, and a read for each page with newer rows. A layer whose record could not be written within a second, or was past the guests' quota, is checked only at the host that opened it, which keeps the last 256 such: refusing it would stop reads whenever writes stop.
