# The map page removed the wrong vertex, and missed level edges

Found by an independent tester (a model), on the map page. Alt-click where two lines of a collection meet removed another vertex, on the start
of a closed line it opened the line, and half of the drags on exactly level or upright edges did nothing.

All three are in OpenLayers' `Modify` (read in 10.11.0). It groups the segments to remove by feature, so the parts of a collection share one
index. It closes only polygons. And it finds the pressed edge by looking up a point that has been to Mercator and back in the edge's box, which has no height.

The page now uses the library's plain pointer interaction, finds the vertex or edge in pixels, and changes the GeoJSON itself (`web/handles.js`,
`web/geometry.js`). That also replaced the code that guessed from the result what a drag had done. Tests: `tests/map_page/test_map_shapes.py`.
Cost: each move of the pointer looks at every vertex of the open feature. That was not timed.
