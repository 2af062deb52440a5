# A merge in QGIS reset fields to their defaults

**Found by** an independent tester (a model), in the part on the QGIS plugin.

**How it showed.** Two roads with 80 and "paved" became one with 50 and "gravel".

**Cause.** QGIS's dialog presets each field for which the provider has a default.

**Fix.** Such a field has the merge policy `LargestGeometry`. QGIS has no policy for the first feature's value, which other fields get.

**Cost.** None.

**Test.** `test_a_merge_keeps_values_that_have_a_default`, in `tests/qgis_plugin`.
