# Tiles filled the stray holes of an invalid polygon

**Found** by an independent tester (a model), who compared tiles with searches.

**Seen.** A hole outside its outline, or where two holes overlap, was drawn as filled. A search there found nothing.

**Cause.** A search takes what lies in the outline and in no hole. Clipping, the canvas and the raster take what lies within an odd number of rings, and GEOS's repair makes an outline of a hole that lies outside.

**Fix.** Before a polygon with holes is clipped, the cells under its holes are counted both ways on a coarse grid. The counts differ just where a hole strays. Such a polygon is drawn on a grid by the search's rule (`map/tile/raster.cc`), and any other goes on as before.

**Test.** `test_stray_holes_are_drawn_as_a_search_reads_them`, and such polygons in `test_a_tile_draws_what_searches_find`. Both failed without the fix.

**Cost.** Two more passes over the vertices of a polygon with holes. It was not timed.

**Tried.** Two designs were rejected by reading. Clipping each ring apart and subtracting with GEOS would send every valid lake with an island on a tile's edge through repair. Testing the rings for crossings takes a tree of all edges, for each tile.

**What a tester of the fix (a model) found.** The grid's last cells reach beyond the view, where holes were counted one way only. A valid lake then passed for stray, and lost half its islands. Test: `test_a_valid_lake_is_not_taken_for_one_with_stray_holes`.
A tile with 6,000 such polygons got 503, since each had cells of one unit. They now have four.
