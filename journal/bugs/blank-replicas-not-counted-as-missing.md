# `varde_replicas_missing` was 0 while shards waited on one disk

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** The alert ended when two empty nodes were started.
- **Cause.** Every replica on a running node counted.
- **Fix.** A node with waiting replicas counts for no shard without a leader, and for none at all if all its replicas wait.
- **Test.** `test_blank_replicas_count_as_missing`.
- **Cost.** Nodes report only how many replicas wait, so the figure is an estimate while some do and others do not.
