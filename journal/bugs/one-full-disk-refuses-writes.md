# One nearly full disk of three refused half of all writes

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** With 100 MB free on one node, over 50 of 100 inserts got 503, until that node was stopped.
- **Cause.** Its leaders refuse writes, and nothing moved them unless a majority of a shard's disks was full.
- **Fix.** The planner has an unfit leader hand over, the catalogue's too, if a majority of the group is not unfit. At first it had to be fit, and a tester found that the node led again while another was down.
- **Test.** `PlacementTest.OneFullDiskOfThreeLeadsNothing` and `...WhileAnotherNodeIsDown`.
- **Cost.** As a follower the node takes those shards' entries too, until it has 16 MB left.
- **A full single node** gave nothing to a second one either, since the repair of groups on full disks left out those of one replica. They now move too, though never to another thread of the same node.
  Tests: `PlacementTest.AFullSingleNodeGivesItsShardsToASecondAndNotToItsOwnThreads`, and `test_shards_can_leave_a_disk_that_is_nearly_full` without the drain.
