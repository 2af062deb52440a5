# A small box across the antimeridian lost features

- **Found by** an independent tester (a model), on the core.
- **It showed** as 464 of 800 features in a collection stored in NAD83, with no `next`, and a count of 400.
- **Cause.** `Area::may_touch` rules out a block of the grid if a square around it misses the area. The square reached past -180 degrees and surrounded the whole area, whose
  one anchor lay at +179.98, a turn away.
- **Fix.** A square that passes the antimeridian rules nothing out. Searches, counts, filters, receipts, workspaces and the feed all share that function.
- **Test.** `tests/api/test_antimeridian_degrees.py`.
- **Cost.** Features within half a degree of the line are always tested exactly.
