# A lane folder of another cluster replaced the map

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** It voted, was elected, and sound nodes answered with the other cluster's features.
- **Cause.** The log named its host but not its cluster.
- **Fix.** It names both, and a start refuses another.
- **Test.** `test_a_lane_of_another_cluster_is_refused`.
- **Cost.** None.
- **What failed, or is left.** A lane that this version has never started has no name yet.
