# One nearly full disk of three refused half of all writes

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** With 100 MB free on one node, over 50 of 100 inserts got 503, until that node was stopped.
- **Cause.** Its leaders refuse writes, and nothing moved them unless a majority of a shard's disks was full.
- **Fix.** The planner has an unfit leader hand over, the catalogue's too, unless half of the group or more is unfit. At first a majority had to be fit, and the node led again while another was down.
- **Test.** `PlacementTest.OneFullDiskOfThreeLeadsNothing` and `...WhileAnotherNodeIsDown`.
- **Cost.** As a follower the node takes those shards' entries too, until it has 16 MB left.
- **Left.** A full single node gives nothing to a second until it is drained. `OpenPlacement.*` shows it.
- **What failed.** `5849d05` ended both, and was undone, since an independent tester (a model) showed worse. Beside a dead node, the new leader refused nothing, the full disk was written to its last megabyte,
  and searches failed. And a full single node pushed its neighbour under the limit too. The handover came back once a leader [knew its followers' room](full-follower-beside-a-dead-node.md).
