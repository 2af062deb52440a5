# A commit's receipts were copied for every shard

- **Found by** an independent tester (a model), under stress.
- **It showed** as a coordinator beyond 2 GB in 4 s, for 10,000 receipts without a box on 1,000 shards.
- **Cause.** `divide` copied each premise into the part of every shard that it touched, and counted only writes. Nor did it count the copies that a deletion ends.
- **Fix.** If the copies would pass 64 MB, premises that span more than four shards become a few outlines for each collection. A change inside an outline has the coordinator
  compare the answers, so a 409 stays exact. Beyond 256 MB the commit gets 413, and each ended copy counts as 256 bytes of writes.
- **Test.** `test_many_wide_receipts_on_many_shards_still_protect_a_commit`. The count of ended copies has no test.
- **Cost.** Such a commit is tried again after any change to those collections in those areas, so on a busy map it can get 503 or 429.
