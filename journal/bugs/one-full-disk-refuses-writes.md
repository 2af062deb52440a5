# One nearly full disk of three refused half of all writes

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** With 100 MB free on one node, over 50 of 100 inserts got 503, until that node was stopped.
- **Cause.** Its leaders refuse writes, and nothing moved them unless a majority of a shard's disks was full.
- **Fix.** The planner has an unfit leader hand over, the catalogue's too, if a majority of the group is fit.
- **Test.** `PlacementTest.OneFullDiskOfThreeLeadsNothing`.
- **Cost.** As a follower the node takes those shards' entries too, until it has 16 MB left.
- **Left.** The full node leads again while another is down, and a full single node gives nothing to a second until it is drained. `OpenPlacement.*` shows both.
- **What failed.** `5849d05` ended both, and was undone, since an independent tester (a model) showed worse. Beside a dead node, the new leader refused nothing, the full disk was written to its last megabyte,
  and searches failed. And a full single node pushed its neighbour under the limit too. The second went with it. The first is older, and its script still shows it, since the healthy node leads some shards anyway.
  A leader would have to know its followers' room, and the planner a receiver's.
