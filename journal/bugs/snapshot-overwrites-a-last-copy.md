# A parent's snapshot overwrote the last copy of a lost child

- **Found by** reading, and then a script in the simulator.
- **How it showed.** A node missed a split, and the child's other disks were lost. The parent sent the node a snapshot, and the child's area answered 503 for good.
- **Cause.** A snapshot replaced the replica's state unasked, though that had more keys than the snapshot.
- **Fix.** [The gate](../one-gate.md) sets the old copy aside unless confirmed leaders have all its keys. An override goes on from it, and no area counts as lost while such a copy has it.
- **Test.** `RecoveryOfThree.ServesAChildWhoseParentsSnapshotReachesTheSurvivor`.
- **Cost.** A snapshot that skips a split waits up to 250 ms for the proof, or 10 s on a nearly full disk. Without it, the old copy keeps its room until its keys have leaders.
