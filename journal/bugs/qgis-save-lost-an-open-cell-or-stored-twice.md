# A save in QGIS lost an open cell, or stored new features twice

**Found by** an independent tester (a model), in the part on the QGIS plugin.

**How it showed.** What was typed in a cell without Enter was gone after Save. If the save took over half a second, every new feature was stored twice.

**Cause.** The refresh after a save reset the table. In a slow save the dialog took the focus, the cell wrote to the buffer in the middle of QGIS's commit, and the next call of that commit sent the whole buffer again.

**Fix.** A save first closes the open cells of all its layers, as Enter does. If a buffer still changes during a save, QGIS is told that it failed, and the stored edits are noted as after a lost reply. The next save sends only the rest. A refresh waits for an open cell.

**Cost.** None measured: 300 roads saved in 0.073 to 0.112 s, against 0.060 to 0.120 s before (15 saves each, in turn, one node, on a busy machine).

**Test.** `test_a_save_takes_what_is_typed_in_an_open_cell`, `test_a_slow_save_with_an_open_cell_stores_all_once`, `test_an_edit_in_the_middle_of_a_save_is_neither_lost_nor_doubled` and `test_a_refresh_waits_for_an_open_cell`, in `tests/qgis_plugin`.

**What failed.** Looking for tables by `QgsAttributeTableView` found none, since QGIS's bindings give them as plain `QTableView`s.
