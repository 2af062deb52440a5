# One fraction made QGIS save a part of a layer

**Found** by an independent tester (a model) of the fixes to files and GIS clients.

**Seen.** After a colleague stored 2.5 among integers, "Save as" reported success and lacked hundreds of features.

**Cause.** We refused the page with that value, and QGIS takes a failed download for a finished one.

**Fix.** That refusal is undone for QGIS, and for GDAL within it. The value shows as NULL again until the layer is added anew, which is the lesser harm.

**Test.** `test_a_colleagues_fraction_costs_an_open_layer_no_feature`.

**Cost.** [The older bug](open-layer-misreads-later-types.md) is open again for QGIS. Refusing already the first page would leave it an empty layer or view, just as silently.

**Later.** QGIS now gets the refusal [after its last page](qgis-not-told-of-a-retyped-field.md).
