# `varde status` and the metrics hid four troubles

- **Found by** independent testers (models), on the operator's tools, for the first two. The others were in the list of known bugs.

| It showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| `varde_shards_leaderless` stayed 0 while shards had no majority | Only leaders report, and the last one was dropped only if some replica waited | Such a shard has no leader in `GET /cluster`. The metric also counts one whose leader is down | `test_shards_that_have_lost_their_majority_count_as_leaderless` |
| `varde_replicas_missing` was 0 during most of a rebuilding | A node's waiting replicas counted only if all of them waited | They all count | `Metrics.CountTheReplicasThatWaitOnANodeWhoseOthersServe` |
| A certificate's expiry was missed if the command could not reach that node | Silence passed for a sound certificate | It says that it could not check | `test_status_names_a_node_whose_certificate_it_cannot_read` |
| An outdated replica without a leader was not listed as waiting | It is not in doubt | It is listed | None of its own |

- **Cost.** None.
- **What failed.** Status exits with 0 while it warns that commits may be lost, and making that 2 was built and taken out again. Where a loss is certain, the shard waits and status exits with 2 already.
  What remains is two of three nodes that run from another copy of their folders. A cluster that was copied whole looks the same once its first node has restarted, so its rolling restart stalled there, in `test_a_kept_cluster_survives_the_loss_of_each_node_and_another_crash`.
