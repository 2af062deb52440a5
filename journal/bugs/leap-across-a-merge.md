# After a merge, the gate kept sound copies and erased unweighed ones

**Found by** an independent tester (a model), who was given the gate and overrides. The first half was a regression that no release had.

**How it showed.** A node that joined after an override, or any node after one under 0.4.0, was stopped while shards merged. It set its leftovers aside, and `varde status` exited with 2 and spoke of lost commits.
And a node that an override had not known of erased the only copy of confirmed commits, if their shard had since merged into one that was never overruled.

**Cause.** The gate compared a copy's membership version with that of the keys' present owner, and took a leap for an override that had passed the disk over. That holds within one group.
Between two, it says only which of them was ever overruled.

**Fix.** If its group is gone, the copy is judged by a record. The catalogue lists every override by name, and one that gives up disks now has an even name. Earlier releases made only odd ones.
A disk gets a mark for such an override once each of its copies has the membership of a confirmed leader, which for a new disk is at once. A leftover is set aside if the catalogue's leader lists one that has neither marked the disk nor been caught up with (`restart/marks.cc`).
An override that gives up no disk may go on without a stopped node, and puts no copy in question.

**Tests.** `LaterNode.*`, and a quarter of the seeds of `LostMajority`, in `testing/sim/tests/newest_copy_test.cc`.

**Cost.** A leftover of a merge that its node has missed now stays until the catalogue has a leader. An empty file for each such override, on the disks that it did not see.
A disk that was passed over keeps all its leftovers of merges, also of shards that lost nothing. An override under 0.4.0 [needed a rule of its own](passed-over-before-the-upgrade.md).

**Considered.** The owner's epoch, which merges do pass on, would mend only the second half. Marking new disks once and for all would hide them from the next override.
