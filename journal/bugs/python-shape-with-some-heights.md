# One vertex without a height made `to_geopandas()` fail

- **Found by** an independent tester (a model), in clients.
- **Showed as** `ValueError` for a whole answer, and from `.shape`, when a line had heights on only some vertices.
- **Cause.** Shapely was given positions of different lengths.
- **Fix.** Missing heights are NaN in a shape. It costs a pass over the coordinates.
- **Test.** `test_a_vertex_without_a_height_has_nan_in_a_shape`, which fails without the fix.
- **What failed.** At first such shapes went into the frame as WKB, which lost all their heights if the first was missing. `test_every_kind_of_feature` caught that.
