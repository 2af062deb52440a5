# Boxes missed a line round the world

**Found** by an independent tester (a model) of inputs that users of other systems report.

**Seen.** A line from 180 W to 180 E was not found west of Greenwich, unless it was stored in WGS 84.

**Cause.** An edge's middle is put on the turn nearest to its start. At exactly half a turn, rounding chose the wrong way.

**Fix.** A piece whose halves span nearly half a turn may be at any longitude, and so is halved again.

**Test.** `test_a_line_round_the_world_is_found_all_along`.

**Cost.** None for other edges.
