# An overview drew a sea with many islands as dry land

**Found** by an independent tester (a model) of GIS clients and tiles.

**Seen.** Of a polygon with 8,000 holes, overviews had only the outer coast.

**Cause.** A shape that does not fit the budget of bytes marks cells instead. It marked its outline alone, or its whole box if it filled half of that.

**Fix.** It also marks the cells whose middles lie in it. Only a shape that is at most three cells wide can stand for its box.

**Test.** `test_an_overview_covers_a_sea_with_many_islands`.

**Cost.** One more pass over the edges of each wide area that is given up.
