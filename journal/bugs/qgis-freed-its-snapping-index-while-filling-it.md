# QGIS freed its snapping index while a task was filling it

**Found by** an independent tester (a model), in the part on the QGIS plugin.

**How it showed.** Saving and moving the mouse with snapping on crashed QGIS within 16 saves. A colleague's save left thousands of roads out of snapping.

**Cause.** The plugin emitted the layer's `dataChanged` at any moment. `QgsPointLocator::destroyIndex` takes no lock, and does not look whether its task is running.

**Fix.** `calm.py` tells a layer only while it has no such task, no cell is open, no button is down and no dialog is up. Only the main thread starts those tasks, so the test cannot be outrun.

**Cost.** A layer shows a change later by the time that its index takes.

**Test.** `test_a_save_waits_for_the_snapping_index` and `test_a_colleagues_save_waits_for_the_snapping_index`, in `tests/qgis_plugin`.
