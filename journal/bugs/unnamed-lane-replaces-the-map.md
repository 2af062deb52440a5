# Another cluster's lane folder of 0.2.0 replaced the map

- **Found by** an independent tester (a model), on the design. [The first fix](lane-of-another-cluster.md) had left it.
- **How it showed.** One node of three started with that folder and was elected. All three then served the other cluster's features.
- **Cause.** Logs name their cluster from format 3 on, and one without a name passed.
- **Fix.** Such a folder's copy of the catalogue has the cluster's secret, which gives the name. Without that copy it opens only if the node's `identity` is as old as itself.
- **Test.** `tests/upgrade/test_unnamed_lanes.py`.
- **Cost.** A node's own folder of 0.2.0 is refused if it has lost that copy and a first start of a later release has failed.
- **Not chosen.** Going by the format of `identity` alone. It is raised before the lanes start, so any failed start would have locked a sound folder out.
- **Left.** A foreign folder without its copy, in a node that no release since 0.2.0 has started, has nothing to compare.
