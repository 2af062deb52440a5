# A click froze QGIS for as long as a node was silent

**Found by** an independent tester (a model), in the part on the QGIS plugin.

**How it showed.** With snapping on, a click with the split tool froze the window for a whole stall of 15 s.

**Cause.** The main thread waits for the task that fills the index, and handles no events meanwhile. The task's request has no feedback that could cancel it.

**Fix.** `snapping.py` marks the source that such a task reads. Its reader gives up once a request and the window have both stood still for two seconds. The message bar says so, and the layer is told to make a new index when the answer comes.

**Cost.** Such a click still takes two seconds, and does not snap.

**Test.** `test_a_click_that_waits_for_the_snapping_index_outlasts_no_silent_node`, in `tests/qgis_plugin`.
