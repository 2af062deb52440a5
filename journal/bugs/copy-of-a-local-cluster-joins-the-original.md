# A failed `varde cluster up` of a copy overwrote the original

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** The copy had grown to five nodes. Its `up` failed on the original's ports, but nodes 4 and 5 stayed up, and their later memberships replaced the original's shards.
- **Cause.** Every node was started at once, and none was stopped on a failure. Both folders have one cluster's name and the same addresses.
- **Fix.** No node of a local cluster is started while a node from another such folder runs under that name, at those addresses. A failed `up` stops the nodes that it started.
- **Test.** `tests/operations/test_copied_clusters.py`.
- **Cost.** The command reads the list of processes once. To run the sound nodes beside one that cannot start, use `varde cluster start`.
- **Not chosen.** Looking only at the ports misses `start --node 4`. A new name for a copy would shut out members that were started by hand, and a moved folder looks like a copy.
