# The child of an outvoted split erased later commits

**Found by** an independent tester (a model), attacking the copies that are set aside. 0.4.0 has it too.

**Showed as** commits of a sound majority vanishing when an outvoted node returned, if a shard had split in the lost time. Nothing of them was set aside.

**Cause.** Only the parent's log was contradicted. The other nodes made blank replicas of its children and elected them unanimously. Those outranked the parent by epoch, which gave up their keys without the gate.

**Fix**, in `restart/rivals.cc` and `restart/aside.cc`:

1. A blank replica ignores a candidate for 30 seconds, while a replica of another group on its host has the candidate's first key.
2. A host that has an outvoted copy sets aside, and gives up, each leaderless replica whose first key a current one there has.
3. If a rival wins all the same, a confirmed leader sets its copy aside before it yields.

The returning node's router could also keep the lost child for ever, if the majority had split to the same epoch. A call that is stuck on such a tie now raises the lost claim, so that the living leader hears of it and outranks it.

| Considered | Why not |
| --- | --- |
| Give up the forks after the point of divergence | A follower learns only that some entry differs, and not which was the first |
| Refuse the vote for ever | A shard that was merged away is current until its keys have leaders, and one of those may need this vote |
| Refuse it wherever the parent has the key | A parent that needs a snapshot waits for the child, and the child for this vote |
| Refuse it only beside a replica that has applied a commit of its term | Tried. Followers lack one just after a handover, which the returning node itself brings on, and the child won |
| Refuse it for 30 seconds beside any replica | Tried. A leftover then held up a true child during an override, and a seed of `RecoveryOfSeven` failed. One without a leader now counts for 5 seconds, and an overridden one not at all |
| Dissolve the child | That tombstone would dismiss its other replicas, if the guess were wrong |

**Tests.** `OutvotedChild*` in the simulator.

**Cost.** An election that needs a blank voter may wait up to 30 seconds, where two groups claim one key.

**Left.** The first two steps go by one host's replicas, so they miss a shard that has moved to other threads or nodes meanwhile. The later commits then leave the map, and must be rescued: `OpenOutvotedChild.*`. The third step is skipped on a disk that an override has marked, where a stale leader yields by design.

**What a tester of the fix (a model) found** is in [lost-split-won-after-a-power-cut.md](lost-split-won-after-a-power-cut.md), which changes the first two steps, and in [merged-shards-set-aside.md](merged-shards-set-aside.md).
