# One wide tile took gigabytes at node after node

- **Found by** an independent tester (a model), who strained the limits.
- **It showed** with a line of 600,000 long, sloping edges, and tile 0/0/0.
- **Cause.** Each edge was bent into up to 4,096 pieces, and marked each row of cells that it passed. Neither had a bound for the whole feature.
- **Fix.** Past half a million bends, a figure's edges are bent less finely. A path that passes over a million cells marks only some. Marks are also merged between a feature's parts.
- **Test.** `test_a_wide_tile_of_very_many_long_edges_is_drawn`.
- **Cost.** Such a scribble is drawn roughly, and may look dotted.
