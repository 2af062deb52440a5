# Saving one layer dropped another's new field

**Found by** an independent tester (a model), in the part on the QGIS plugin.

**How it showed.** A field without a value yet was gone after a save of another layer.

**Cause.** A layer with nothing to write was rolled back.

**Fix.** It is committed if it has added fields.

**Cost.** None.

**Test.** `test_a_save_keeps_a_field_that_another_layer_has_got`, in `tests/qgis_plugin`.
