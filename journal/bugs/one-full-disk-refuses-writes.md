# One nearly full disk of three refused half of all writes

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** With 100 MB free on one node, over 50 of 100 inserts got 503, until that node was stopped.
- **Cause.** Its leaders refuse writes, and nothing moved them unless a majority of a shard's disks was full.
- **Fix.** The planner has an unfit leader hand over, the catalogue's too, unless half of the group or more is unfit. At first a majority had to be fit, and the node led again while another was down.
- **Test.** `PlacementTest.OneFullDiskOfThreeLeadsNothing` and `...WhileAnotherNodeIsDown`.
- **Cost.** As a follower the node takes those shards' entries too, until it has 16 MB left.
- **An only replica** never left a full disk until its node was drained. It now moves to another node that keeps 512 MB with it and all that is on its way there. Evening out obeys the same limit, or it would fill the small disk again.
  Tests: `OnlyReplicas.*`, and `test_shards_can_leave_a_disk_that_is_nearly_full` without the drain. With 100 MB left beside a roomy node, real nodes took every write again within about 2 s, and the small disk settled at about 510 MB.
  So with one replica, a node with under 512 MB gets shards only from one that is leaving.
- **What failed.** `5849d05` first tried the last two cases, and was undone, since an independent tester (a model) showed worse. Beside a dead node, the new leader refused nothing, the full disk was written to its last megabyte,
  and searches failed. And a full single node pushed its neighbour under the limit too. The handover came back once a leader [knew its followers' room](full-follower-beside-a-dead-node.md).
