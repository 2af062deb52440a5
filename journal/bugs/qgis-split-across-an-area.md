# A split across the border of an editor's area lost the piece

**Found** by an independent tester (a model), in the part clients and files.

**Seen.** The shortened road touched her area and was stored. The piece did not, and got 403 for good.

**Cause.** QGIS sends them as two requests, and rights were checked for each alone.

**Fix.** For an editor with an area, a change from QGIS whose result is only a part of the old shape needs the right to add each part that it cuts off.

**Test.** `test_a_split_is_begun_only_if_its_piece_can_be_saved`, and `test_a_vertex_outside_the_area_can_still_be_moved`.

**Cost.** In QGIS she can no longer trim a feature outside her area, which is the same request. Her reshapings cost a few overlays in GEOS.

**Tried.** Letting her add the piece would let her write outside her area. If one save cuts a part that reaches into her area into several pieces, an outer one is still refused: the first request does not show those cuts.
