# A polygon of the whole world was in no tile

**Found** by an independent tester (a model) of inputs that users of other systems report.

**Seen.** A mask with an edge from 180 W to 180 E along a pole was not drawn, or drawn on the other hemisphere, unless it was stored in WGS 84.

**Cause.** Both ends of that edge are shown at one place. Only halving it tells them apart, which was skipped far from the tile.

**Fix.** An edge of over half a turn is always halved.

**Test.** `test_a_polygon_with_an_edge_along_the_pole_is_drawn_where_it_lies`.

**Cost.** None for other edges.
