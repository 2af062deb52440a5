# A deletion during an upgrade from 0.3.0 was for good

**Found by** an independent tester (a model), of upkeep.

**How it showed.** An upgraded node said that the collection was kept for a day, and it was dropped at once.

**Cause.** Format 3 cannot keep a deleted collection, and the route did not look at the format.

**Fix.** An upgraded node answers 503, with the reason, until the format is 4.

**Test.** `tests/upgrade/test_released_deletions.py`.

**Cost.** Until then, only a node of 0.3.0 deletes collections.
