# The plugin stated joins that nobody had made

**Found by** an independent tester (a model), in the part on the QGIS plugin.

**How it showed.** A house that was drawn at the middle of a deleted field took over its references, whatever `onDelete` said.

**Cause.** Any new or reshaped feature that covered one point of a deleted one was sent with `joinedFrom`.

**Fix.** Joins come from QGIS's merge commands that have not been undone. A feature that is drawn anew in a save that deletes is sent with `joinedFrom: []`. A reshaping, and a feature that a tool has derived from another, state nothing, so that the server can still recognise a join that was made by hand.

**Cost.** A join that is made by hand counts only if the server recognises it.

**Test.** `test_a_new_feature_takes_over_nothing_from_a_deleted_one`, `test_a_merge_that_is_undone_is_no_join` and `test_merges_upon_merges_are_one_join`, in `tests/qgis_plugin`.

**What failed.** The first tests took a merge for a reshaping and a deletion. QGIS 3.44 deletes all and adds one, unless one feature is chosen to give the values.
