# A refused QGIS save let the layer overwrite a colleague

- **Found by:** an independent tester (a model) of GIS clients.
- **How it showed:** A rule refused a value, a colleague then stored that value, and the layer overwrote it without a 412.
- **Cause:** The note of a write that was sent was settled only after a success or a 412, so any later version with that content counted as the layer's own.
- **Fix:** Every known outcome settles it.
- **Test:** `test_a_refused_save_does_not_make_a_colleagues_equal_write_the_layers_own`.
- **Cost:** One note for each refused save.
