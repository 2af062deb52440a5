# A lost merge deleted the true shard

**Found by** an independent tester (a model), attacking [the fix for a child deleted as if merged](true-child-deleted-as-if-merged.md). By its runs, 0.4.0 has the bug too.

**Showed as** confirmed commits that were neither in the map nor set aside. An image with memory had outvoted a node on which a shard had merged away and been split off again. Then that node returned.

**Likely cause.** It has the shard's tombstone, and tells the living replicas. They are in step with their leader, so the gate lets them go without asking for proof of the merge.

**Still open.** `OpenOutvotedMerge` expects the failure. Six of ten seeds lose the commit with no copy.
