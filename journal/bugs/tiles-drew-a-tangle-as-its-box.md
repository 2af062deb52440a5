# Tiles drew a tangled polygon as its box

**Found** by an independent tester (a model) of the clients.

**Seen.** A valid forest of 20,000 vertices, as a classified raster gives it, was a filled rectangle at zooms 11 to 13. A dyke with a bend, too thin to survive rounding, was a dot 800 m from itself.

**Cause.** Rounding made the forest's rings cross. Repair gave up for want of time, each coarser simplification crossed as much, and the last resort was the box. A shape that would vanish was put at the middle of its box.

**Fix.** What GEOS cannot repair quickly is drawn on a grid of one to four units, whose outline is traced. That takes any input, in time that does not depend on the crossings. A shape that would vanish is put on its longest edge.

**Test.** `test_a_forest_from_a_raster_is_not_drawn_as_its_box` and `test_a_long_thin_polygon_that_would_vanish_is_drawn_on_itself`.

**Cost.** Such an outline has steps, and is up to four units too wide.

**Tried.** A forest of random cells, as the first test, was repaired in time and so passed without the fix.
