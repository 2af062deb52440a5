# QGIS painted a table within its own paint

**Found by** an independent tester (a model), in the part on the QGIS plugin.

**How it showed.** Scrolling a table of 80,000 features crashed QGIS when the node stalled for 2 s.

**Cause.** The table fetches rows as it paints, and the plugin's wait handled events behind its dialog.

**Fix.** A wait within a paint handles no events. It gives up after half a second, keeps the row when it comes, and has the widget painted again.

**Cost.** The cells show QGIS's `ERROR` meanwhile.

**Test.** `test_no_event_is_handled_while_a_table_paints`, in `tests/qgis_plugin`.
