# A flat layer in QGIS wiped heights

**Found by** an independent tester (a model), in the part on the QGIS plugin.

**How it showed.** Where only features after the first 1,000 had heights, exports were flat, and Reverse Line Direction removed the heights from the map.

**Cause.** The layer's type comes from a sample, and QGIS converts shapes to it.

**Fix.** In part. A save that would drop heights in a flat layer asks. A layer that meets heights warns, and has them when it is added again. The first export is still flat, until the type comes from the server.

**Cost.** None.

**Test.** `test_heights_that_a_flat_layer_has_missed_are_not_dropped_unasked`, in `tests/qgis_plugin`.
