# QGIS parted vertices that its own new features shared

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** After two features were added with a common vertex, an edit of another vertex opened a gap of up to 5 cm, or `noOverlap` refused it.
- **Cause:** QGIS rounds an insert to six decimals, but keeps the unrounded shape and sends that in the next patch.
- **Fix:** A vertex of a patch that nothing has yet is rounded likewise, if another feature has the result and this layer added one that has it. The notes
  of arrivals tell that. A patch that changes nothing but for rounding is a small move, and is stored as sent, unless a note says that it is a repeat.
- **Test:** `test_a_vertex_that_the_layer_has_added_stays_shared`, and the two after it in `tests/test_qgis_saves.py`.
- **Cost:** A second pass over the neighbours if any is newer than the layer, and one more commit for a patch that has such a vertex.
- **What failed:** Varde never sees where the vertex was drawn. So a move of it within its six decimals, in a patch that also changes another vertex, looks
  like no move and is dropped (`tests/test_open_qgis.py`). Features that a script adds without reading them back, or in another projection than the
  collection's, still part as before.
- **Open:** A tester found two more, both in `tests/test_open_qgis.py`. A small move is stored with all its joints unrounded, so one of an unshared vertex parts them.
  And where a joint's small move is dropped from one feature's patch, it is stored from the other's; before this fix both got it. No fix was tried.
  Keeping the joints rounded whenever an unshared vertex differs within its six decimals might mend the first for most shapes.
  A third came with this fix, by reading, and is tested there too. An old road that is snapped to an added vertex is rounded. Once the added feature is deleted, the next
  road that is snapped there is not, and misses it. A feature whose patch the layer had rounded should count like one that it added. No fix was tried.
