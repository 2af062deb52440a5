# A survivor deleted the last copy of an area before any override

- **Found by** an independent tester (a model), on the design. Two cases with splits were known.
- **How it showed.** A node missed a merge, or a split and a move. The later holders of those keys lost their disks. When the node returned it deleted its copy, and the area answered 503 for good, or went on empty.
- **Cause.** A replica went as soon as it saw a membership without it. That shows that the group went on, and not that anyone still has its keys.
- **Fix.** Such a membership only dismisses a replica that has not kept up with a living leader. It goes once confirmed leaders have all its keys. Otherwise an override lets it go on as a new group.
  [An earlier try](../closed-after-an-override.md) at that lost commits, since a copy raced with an equal one. The override now sees all copies, and revives one only for keys that no serving shard has at that epoch.
- **Tests.** `RecoveryOfThree.ServesAChildWhoseParent*` and `OverriddenAfterMerges`. `test_two_survivors.py` still guards the race.
- **Cost.** A returning node's leftovers stay up to half a second longer, and ask the leaders of their keys.
- **What failed.** 16 of 60 seeds of `RecoveryOfSeven` revived a child that an empty node had forked again, as it was born, so a lost area went on without being named. Such a child is no copy.
  At first every move asked for the proof. That changed the simulator's placements, and `Contention.AQueueThatWaitsForAMajorityDoesNotPassForOverload` then saw 29 replies of 429. Why was not traced.
- **Left.** A parent's snapshot could do the same, and [has since been fixed](snapshot-overwrites-a-last-copy.md). A last copy that was frozen for a merge has not been tried.
