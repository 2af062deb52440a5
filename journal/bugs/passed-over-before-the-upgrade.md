# A node that an override under 0.4.0 had passed over deleted its copies

- **Found by** reading the [fix for merges](leap-across-a-merge.md), and shown on real processes.
- **How it showed.** The node first returned after the upgrade. Its copy of a shard that no longer existed had the only instance of a commit, and was deleted.
- **Cause.** Such an override has an odd name, which was also that of a new one that gives up no disk. Nor did it make memberships leap.
- **Fix.** Names now tell three kinds apart. An old override puts a disk's copies in question unless the disk's catalogue had it at the start. A mark keeps that over restarts.
- **Test.** `test_a_node_that_first_returns_after_the_upgrade_keeps_its_copies`.
- **Cost.** A node that was down from a harmless old override until after the upgrade may set sound copies aside.
- **Left.** By the code, a leader that overwrites a copy in the second before the node has heard of the override meets only the other rules of the gate.
  A copy whose membership and epoch are above the cluster's stays on the disk unnamed, until those have been passed.
