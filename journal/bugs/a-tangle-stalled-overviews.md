# One tangled polygon stalled its overviews

**Found** by an independent tester (a model) of recent fixes. It came with [drawing tangles on a grid](tiles-drew-a-tangle-as-its-box.md), and no release has it.

**Seen.** With 2,000 vertices out of order, a tile of zoom 6 got 503, and took 22 s of CPU and a peak of 404 MB.

**Cause.** On a grid the tangle has very many rings. A profile showed 88% of the time in GEOS, uniting its pieces from the four quarters.

**Fix.** Pieces that are mostly steps, and have over 4,096 of them, are united on the grid too. The tile takes 0.9 s of CPU, with a peak of 151 MB.

**Test.** `tests/tiles/test_tangled_overviews.py`.

**Cost.** Such a shape may be a few units wider in an overview.
