# Shards without a majority held up other towns' overviews

**Found** by an independent tester (a model) of GIS clients and tiles.

**Seen.** With two of five nodes silent, overviews of towns whose shards were sound lagged by up to 111 s.

**Cause.** A host draws one quarter at a time. Each quarter over a dead shard held that turn until its deadline.

**Fix.** A quarter takes its turn only after all its shards have answered a question for changes.

**Test.** `WideTiles.ShardsWithoutAMajorityDoNotHoldUpOtherTowns`.

**Cost.** One more question for each quarter that is drawn anew.
