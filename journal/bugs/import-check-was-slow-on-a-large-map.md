# The check for a second import was slow on a large map

- **Found by:** an independent tester (a model), in the part clients. It was a side effect of `import-adds-a-file-twice.md`.
- **How it showed:** 3,000 points into 1.5 million took 18.5 s over a link of 10 ms, in silence. One record without geometry took a scan of all.
- **Cause:** Each search waited for the last, and pages of 10,000 were fetched and dropped even for 33 places.
- **Fix:** Boxes are searched four at once, and single places 32 at once. A page is no longer than a search at each of its places would cost. A note comes every 5 s.
  Every place is still searched. Reading the code showed two gaps, now closed: a property named `geometry` hid a feature without one from
  `geometry IS NULL`, and a 410 on the live map counted as "not there".
- **Test:** `tests/bulk/test_bulk_repeats.py`. The tests of searches side by side, of that property and of 410 fail without the fix.
- **Cost:** Seconds for a whole import of new points into 6 million in the same area, on one node of a machine at a load of 35 to 75, one run each:

  | | Before | After |
  | --- | --: | --: |
  | 1,000 | 0.7 | 0.2 |
  | 30,000 | 7.0 | 3.9 |
  | 3,000, over a link of 10 ms | 17.8 | 1.1 |
  | A million | 24 | 18 |
  | One without geometry | 3.2 | 3.4 |

- **What is left:** Up to one search for each feature. Many places in one `S_INTERSECTS` would scan their envelope, which is the whole map for a scattered file.
  The scan for a record without geometry stays too (`tests/bulk/test_open_import.py`). Features that are made without one lie off the map, and could be
  searched alone. But one that loses its geometry keeps its home on the map, and no index lists those, so that would weaken the check. Counts with and
  without a box would tell whether there are any, but a count scans too. An exact cure needs a new index.
- **Tried for that scan,** by hand on one node with a million points: adding one of the record's values to the filter. The search took 0.4 to 0.5 s as it is, 0.4 s with the value, and under 5 ms with an index on that field.
  So it helps only where such an index happens to exist, and was not kept. The scan costs time only, is made once for each import, and is announced after 5 s.
