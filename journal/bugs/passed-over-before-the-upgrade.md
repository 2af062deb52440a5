# A node that an override under 0.4.0 had passed over deleted its copies

- **Found by** reading the [fix for merges](leap-across-a-merge.md), and shown on real processes.
- **How it showed.** The node first returned after the upgrade. Its copy of a shard that no longer existed had the only instance of a commit, and was deleted.
- **Cause.** Such an override has an odd name, which was also that of a new one that gives up no disk. Nor did it make memberships leap.
- **Fix.** Names now tell three kinds apart. An old override puts a disk's copies in question unless the disk's catalogue had it at the start. A mark keeps that over restarts.
- **Test.** `test_a_node_that_first_returns_after_the_upgrade_keeps_its_copies`.
- **Cost.** A node that was down from a harmless old override until after the upgrade may set sound copies aside.
- **Two gaps,** first known from the code, and then shown on real processes.
  - A leader overwrote the copy before the node had heard of the override. That took only three nodes, and lost the commit in three of four runs. A disk from before format 5 now asks the catalogue before it first drops an entry.
    It waits three seconds at most, since the catalogue may need that very node. `test_so_can_one_that_a_leader_would_overwrite_at_once`.
  - A copy whose membership and epoch were above the cluster's lay there unnamed. One that is in question and gets no leader for five seconds is now set aside. `test_such_a_copy_can_be_rescued_while_it_outranks_the_clusters_shard`.
- **Left.** If the catalogue gives no answer in those three seconds, only the other rules of the gate hold (`OpenPassedOver.*`). Waiting longer would stop shards in any upgrade during which the catalogue is down, and setting the copy aside would name losses in ordinary ones. And that node routes by the lost shards, and answers 503 for their keys, until the cluster's shards have split past them.
  On real processes every other read got that 503. It has no test: the balancer can end it at any moment, and the simulator has no override of that release.
