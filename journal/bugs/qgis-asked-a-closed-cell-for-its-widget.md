# An edit crashed QGIS some time after a cell had been closed

**Found by** the seeded test `test_model_in_window.py`, in its first run.

**How it showed.** Three of the first four seeds crashed at the start of an edit command.

**Cause.** QGIS deletes a closed cell's widget, and keeps its wrapper. The plugin asked every wrapper for its widget, and the bindings looked into the freed object for its class.

**Fix.** It goes from the open cell's widget to its wrapper, and never the other way.

**Cost.** None.

**Test.** `test_an_edit_outlasts_the_cells_that_were_open_before`, in `tests/qgis_plugin`.
