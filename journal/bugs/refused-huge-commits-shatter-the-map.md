# Refused huge transactions shattered the map

**Found by** an independent tester (a model), in a check from outside; another showed that it takes no crash.

**How it showed.** Eight transactions of 40,000 writes, each refused for its last one, left an empty map in 1,051 shards, where the commit needs 400 at most.

**Cause.** Staged rows count towards a shard's size, so that it splits before they land. Those of a try that failed stay for the recent window, and each repeat added as many again.

**Fix.** Of the lots that are staged in a shard, only the largest counts. That also covers a coordinator that dies, which could not tell the shards to drop its rows.
The same eight tries now leave 233 shards.

**Cost.** Several huge commits that land in one shard together split it afterwards rather than before. Abandoned rows still take disk for the recent window, and count towards the limit on bytes.

**Test.** `test_refused_ones_do_not_shatter_the_map`: 1,261 shards on 0.2.0, and 163 to 221 now.
