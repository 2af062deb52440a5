# The map page mistook which lines were a split road's parts

**Found** by an independent tester (a model) of the clients.

**Seen.** An answer to a clash on a rerouted road deleted a footpath that had been drawn along its old course, or gave it the road's fields. That came with the first fix for split lines. In three other cases Keep mine left a split road doubled.

**Cause.** Any new line with one edge on the lost stretch counted as a part, and the two sides had different rules. A colleague's part counted as spare only with the fields of the base, only while the first part existed, and never in an undo.

**Fix.** One rule for both sides: parts follow on from an end that the line did not have before. A rerouted line has no such end. A part is spare with the fields of either version.

**Test.** `test_*_path_along_a_rerouted_road_is_no_part_of_it` and `test_*_does_not_double_a_road_*`.

**Cost.** None.

**Tried.** To mend the undo, an exact copy of the lost stretch was spare even if the workspace's base had it. An independent tester (a model) showed that this deleted an older road that overlapped, so it was taken out.
`test_undoing_a_shape_does_not_double_a_road_that_was_split_since` is an expected failure.
