# `varde cluster up` deleted the folders of other nodes

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** With `cluster.json` and `node-1` gone, a failed founding removed `node-2` and `node-3`.
- **Cause.** Only `node-1` was looked for.
- **Fix.** Any `node-*` folder with contents refuses the founding.
- **Test.** `test_cluster_up_leaves_the_folders_of_other_nodes_alone`.
- **Cost.** None.
