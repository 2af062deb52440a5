# The empty tiles on the far side of a projection were divided without end

- **Found by** an independent tester (a model), with 10,509 Finnish roads in EPSG:3067. 0.5.0 did not have it.
- **Effect.** One request for a wide tile kept a core busy, and took a node with `--memory 256MB` past 3 GB in 40 s. Overviews got 503.
- **Cause.** Before it reads a wide tile, the drawing asks the shards' indexes whether its area is crowded. Where the projection tears, that area is the whole plane, so each empty tile counted the whole collection, and so did its quarters, down to zoom 14.
- **Fix.** No estimate is used for an area that only covers its tile. The search decides there.
- **Test.** `test_the_empty_far_side_of_a_projection_is_not_divided`.
- **Cost.** Such a tile reads a page before it is divided, as in 0.5.0. That concerns projected collections below zoom 8, and was not timed.
