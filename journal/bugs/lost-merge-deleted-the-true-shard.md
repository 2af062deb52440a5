# A lost merge deleted the true shard

**Found by** an independent tester (a model), attacking [the fix for a child deleted as if merged](true-child-deleted-as-if-merged.md). By its runs, 0.4.0 has the bug too.

- **Showed as** confirmed commits that were neither in the map nor set aside. An image with memory had outvoted a node on which a shard had merged away and been split off again. Then that node returned.
- **Cause.** It has the shard's tombstone, and tells the living replicas. They were in step with their leader, so the gate let them go without proof of the merge.
- **Fix.** A merge begins with a freeze in the shard's own log. A replica in step that is told of its group's end, and is not frozen, now asks for that proof as a lagging one does, and is set aside on "no".
- **Tests.** `OutvotedMerge.*`. Six of ten seeds lost the commit with no copy before the fix, and none of 40 with it.
- **Cost.** In an ordinary merge, a follower that has yet to apply the freeze asks before it goes.
- **Left.** The commits still leave the map (`OpenOutvotedMerge`). As in the earlier fix, nothing is asked during an upgrade or after an override.
  If both histories have also split the shard before it, and the other nodes lose power, no copy is kept (`OpenOutvotedMergeAfterAPowerCut`, 12 of 12 seeds).
  The likely cause, not traced: the shard that is asked is of the lost history, and has indeed absorbed this one. Its ledger does not say where that froze, so a fix would change what is stored, and was not tried.
