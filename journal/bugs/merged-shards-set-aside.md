# Merged shards were set aside beside an outvoted copy

- **Found by** an independent tester (a model), attacking [the fix for lost splits](child-of-an-outvoted-split.md), which had caused it.
- **How it showed.** A node that still had an outvoted copy was down while shards merged. It set those aside too, and `varde status` named losses that there were not.
- **Cause.** The leftover of a merge looks like a lost child: it has no leader, and a current replica has its first key.
- **Fix.** The shard that has the key before it remembers what it has absorbed, and such a leftover is spared.
- **Not in the life in which the node was outvoted,** unless the replica has had a leader since. It may then have been merged without its last commits, and nobody is left to contradict its log.
- **Tests.** `BesideAnOutvotedCopy.*`, and `OutvotedAndMergedAway.*` for the other side.
- **Cost.** A node that restarts within seconds of being outvoted may drop such a merged copy.
