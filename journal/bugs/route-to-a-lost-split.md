# A route to a split that an override had lost

**Seen.** After `trust-disk`, one node answered 503 for as long as it was watched, naming a shard that the catalogue did not list. 0.3.0 did so in 1 of 14 runs of
`tear_and_overrule`, whose shards are still splitting when the disks are lost.

**Cause.** The node's router had learned of a split that only the lost disks held. Routes give way only to a higher epoch, and the survivor raises its epoch only when it hears of a successor.

**First fix, not enough.** A leader that is asked where a key is now asks back, once a second at most, and so hears of the claim. That left 1 stuck run in 90.
The survivor is as large as before, so it soon splits again, to the very epoch of the lost split. Neither claim is then news to the other.

**Second fix.** An overruled shard does not split by itself until it has been mended, by when any successor that lives has reported. It then jumps to a far higher epoch.
None of 205 runs with an upgraded survivor failed. A leader that takes over between the mending and the jump does not know that it is due.

**Left.** With the survivor on 0.3.0, one node's searches also disagreed with its reads, once in the suite and once in 44 further runs, where it still did 8 s later. Two live shards with one epoch would explain that, but it was not traced.
That case of `test_upgrade.py` now waits for the splits to end, and passed 70 of 70. A wrong guess was a page that ended early: it had all 100 features.

**Tests.** `RouterTest.ALeaderHearsOfALostSplit*` and `RecoveryOfThree.ASurvivorMaySplit*` each fail without their fix.

**A reviewer (a model) read it,** and judged the changed case looser with cause. It named three gaps, none reproduced. The jump asked no host for its holdings, so a successor that stays unknown until after the mending was outranked.
The jump drained for 50 ms with no pause between tries, though a Reclaim of the same keys needs no draining. And a split that a client requested did not wait for it.

**All three are closed,** by reading alone: the jump first learns every later replica on a host that answers, does not drain, and holds requested splits back. A successor on a host that is
silent until then is still outranked, on purpose: the other choice loses commits that were acknowledged after the override.
`ASurvivorLeavesItsKeysToChildrenThatLiveElsewhere` was written to show the first gap, and passes without the fix too, since the node's cached catalogue tells of the children.

It showed a wait instead, in nine of ten seeds. If the parent has moved off the survivor and one child has not, the survivor's leftover of the parent is that child's only copy. It never leads, since its
group lives on elsewhere, so nothing reclaims the keys and the mending does not end. The README lists it.

**Since then** `EpochJump.*` plays the three gaps against one leader. The case of `test_upgrade.py` no longer waits for the splits: an override is refused until its survivor has been upgraded.
