# QGIS parted vertices that its own new features shared

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** After two features were added with a common vertex, an edit of another vertex opened a gap of up to 5 cm, or `noOverlap` refused it.
- **Cause:** QGIS rounds an insert to six decimals, but keeps the unrounded shape and sends that in the next patch.
- **Fix:** A vertex of a patch that nothing has yet is rounded likewise, if another feature has the result and the layer has that vertex in its place. A note under
  each shape that the layer wrote rounded tells that: a patch's lists the drawn vertices, and an insert's says that any may be one. Where a note, or a feature from before
  the layer, shows that the vertex was elsewhere, it is a move and is stored as sent. A patch that changes nothing but for rounding has moved some vertex. If that may be a joint, it gets 409.
- **Test:** `test_a_vertex_that_the_layer_has_added_stays_shared`, and the seven after it in `tests/gis_clients/test_qgis_saves.py`.
- **Cost:** One more commit for each insert, and for each patch with such a vertex. A second pass over the neighbours if any is newer than the layer. In degrees, a correction
  of under 10 cm to a new feature with a joint is refused until the layer is added again, and so is a vertex that is dropped where it was. Random edits in QGIS 3.44 met that in 2 of 72 layers, with one seed, and left no gap.
- **What failed:** The first version stored a patch of nothing but rounding as sent, and knew added features by their being read back. Testers showed that this parted
  the other joints, that a joint's move could be dropped from one feature and stored in the other, and that a rounded old feature held no joint once the added one was deleted.
  Undoing it would have parted joints in every edit of a new feature, also in metres, so it was mended. Scripts with `FastInsert` are now covered. So are layers in another projection, whose
  notes were named after a shape that differed from the stored one in its last digits.
  Giving the neighbours the drawn vertex instead would write features that the user has not changed, among them a colleague's that was snapped to the rounded one.
- **A regression of the 409,** found by a tester too: it came after the first feature's small move of a joint was stored, on account of the second's other joint, and so left a gap.
  A vertex that a neighbour has unrounded now counts as the patch's move (`test_a_small_move_that_one_feature_has_got_is_stored_for_the_other`).
- **No fix is possible** for a move of a joint within its six decimals in the first patch that has it, if that also moves another vertex further (`tests/gis_clients/test_open_qgis.py`). The requests are byte for byte those
  of a joint that was drawn there, and to refuse them would refuse every edit of a new feature. The joint stays shared, where an insert would have put it.
