# A survivor that had missed a split lost half its keys, and one that had missed a merge deleted the only copies

**Found by** an independent tester (a model), on disks.

**How it showed.** After the documented recovery, the keys of a lost child answered 503 for good. After lost merges, the survivor deleted its shards unasked.

**Cause.** Maps keep the claim with the highest epoch, though no disk has that shard any more, and a replica was deleted on the word of such a map.

**Fix.** `shard/reshape/succession.h`. A replica is deleted only when confirmed leaders of later shards vouch for all its keys. A leader that the map has successors for serves nothing, and
asks every host what it holds. It cuts off the keys that live elsewhere and reclaims the others at a higher epoch. Hosts take votes for a candidate that the operator has overruled, although the map lists it as outdated.

**Tests.** `RecoveryOfThree.ASurvivorThatMissed*`, `ALeftoverReplicaGoesOnceItsHeirVouchesForItsKeys` and `RecoveryOfSeven` in `testing/sim/tests/recovery_test.cc`.

**Cost.** Two messages and a command of format 3. Until a cluster has that format, a leftover replica whose tombstones are lost stays on its disk.

**What failed.** The first version passed the tester's scripts and failed 13 of 60 seeds of `RecoveryOfSeven`: keys that had been absorbed and split off again had no heir, a child that
a replaced disk forked again looked like a holder, and placement moved a shard before it had reclaimed its keys.

**Left.** Features that a missed merge brought from a shard with no copy left are lost, and their area goes on empty. A survivor's copy of a merged shard is still deleted if another replica has its tombstone.

Such an area is now kept in the shard's ledger, and `varde status` names it. `RecoveryOfSeven` demands that a house is missing exactly if its area is named. Serving the deleted copy was not tried: its group's id is dead
wherever a tombstone is, so it would have to be re-formed under another from one replica. Nor was it tried whether a snapshot of a parent can replace a survivor's last copy of a lost child's keys.
