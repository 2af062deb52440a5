# Tiles spilt a belt round the pole

**Found** by an independent tester (a model) of inputs that users of other systems report.

**Seen.** A polygon whose outline and hole both go round the South Pole was drawn over its hole and out to 40° S. Small holes near the outline's first meridian were drawn in part.

**Cause.** Each ring was closed over the pole at its own first vertex, so a hole did not lie within its outline.

**Fix.** Such a polygon has no ends in Web Mercator. Its rings are repeated for each turn of the earth that the tile shows, and closed outside the tile.

**Test.** `test_a_belt_round_the_pole_is_drawn_only_where_it_is`, and `test_tiles_against_searches.py`, which compares tiles with searches for seeded shapes in seven systems. It failed without the fix, and passes 200 seeds of each.

**Cost.** Up to four copies of such a polygon's vertices while it is clipped.
