# One nearly full disk of three refused half of all writes

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** With 100 MB free on one node, over 50 of 100 inserts got 503, until that node was stopped.
- **Cause.** Its leaders refuse writes, and nothing moved them unless a majority of a shard's disks was full.
- **Fix.** The planner has an unfit leader hand over, the catalogue's too, if a majority of the group is fit.
- **Test.** `PlacementTest.OneFullDiskOfThreeLeadsNothing`.
- **Cost.** As a follower the node takes those shards' entries too, until it has 16 MB left. A full single node still gives nothing to a second one.
