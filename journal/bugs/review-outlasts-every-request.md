# A long edit whose review or rules outlasted a request could never land

- **Found by** an independent tester (a model) of the core, and listed as limits for unique keys and `noOverlap`.
- **It showed** as 503 for every listing, rebase and commit after a huge import into an area that the workspace had searched. A commit of 5,000 polygons whose boxes all meet got 429 each time.
- **Cause.** A review was one call to each shard, with the request's time. That time grew with the workspace's rows, but this work does not.
- **Fix.** A shard ends a review after a second, if it has got further, and says where to go on. That place carries the shard's keys and epoch, and after a split or merge the review begins again.
  It also carries the area of the walk, on which the order depends. The time that a step spends getting further is given back to the request (`coordinator/search/headway.h`).
  The look-ups after a review, and a commit's checks of keys and neighbours, earn time in the same way.
- **Rejected.** More time for all reviews: a stuck shard would hold every commit for that long. Keeping progress between requests: it would be lost with the node, and clients would have to know to repeat.
- **Tests.** `LongReview*`. 150 seeds also passed with a build that ended each review after every row.
- **Cost.** Such a request has no bound on its time while its client waits: those 5,000 polygons took 76 s on a crowded machine. Only the first six attempts earn time, so one that is always outrun still ends.
  A review's findings now count in the request's memory, so it can get 429 beside other large requests. Reviews in parts need format 5.
- **Not reproduced** on real nodes: the 503 for unique keys. Before the fix, 300,000 new keys on 960 shards landed in 6.5 s. The test makes the searches slow instead.
- **Transactions** of over 4 KB earn time for their rules too, in their first three attempts, if they have a retry key (`LongCheck.OfAKeyedTransactionsPolygonsEnds`). They keep their memory for that long.
- **Left.** One without a key still has 8 s, since its client is promised that it cannot take effect after 10 (`OpenLongCheck.*`). So has a staged one, whose rows no pin keeps.

**What a tester of the fix (a model) found.** Sixty detailed polygons still got 429, since only 1,024 pairs earned time, whatever they cost. A batch now also ends at [a quarter of a second](../quick-ci.md#steadiness) of work (`test_a_few_detailed_bands_land`, which a fast enough machine passes without the fix).
And a planned stop waited for such a commit, and then dropped it unanswered. It is now [answered before the stop ends](stop-refused-work-that-had-time.md).
The Python client hung up on such a commit after two minutes, each time. Its tries now grow (`test_tries_grow_until_one_outlasts_a_long_request`, which ends in an unknown outcome if they do not).
The tester's 8,000 strips then landed after 322 s on two crowded cores. On one core that other tests shared, they ended in an unknown outcome after 613 s, with nothing landed: the last try that begins within the patience has eight minutes, and a new call begins with short tries again. That limit is left.
