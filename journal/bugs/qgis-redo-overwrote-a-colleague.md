# Redo in QGIS overwrote a colleague

**Found by** an independent tester (a model), in the part on the QGIS plugin.

**How it showed.** Undo, Refresh and Redo replaced a colleague's reshaping unasked, or put a value in their new field. So did any edit after the plugin was loaded anew in editing mode.

**Cause.** A layer without unsaved edits took the present as the base of its edits, and new fields too, although its undone commands rested on the past. A provider that came to a layer in editing mode was never told of that mode.

**Fix.** A refresh, a change of place and another layer's save move the base only if the layer has no command, done or undone. A discard and a new provider clear what could be redone. A provider looks at its layer's mode as it is read.

**Cost.** Rollback cannot be redone. A layer with something to redo may ask about a change that its user has seen.

**Test.** `test_a_redo_rests_on_what_its_edit_was_made_on`, `test_what_is_discarded_cannot_be_redone_over_a_colleague`, `test_a_redone_field_is_not_taken_for_a_colleagues` and `test_a_plugin_that_is_loaded_in_editing_mode_overwrites_nobody`, in `tests/qgis_plugin`.

**What failed.** Seed 19 of the window's model then found another way to move the base. After a save without an answer had been discarded, an undo of all later edits still ended that save's doubt, for every layer. It now does so only while a buffer holds that save: `test_an_undo_after_a_discarded_save_keeps_its_redo`.
