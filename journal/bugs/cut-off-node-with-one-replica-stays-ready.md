# With one replica, a cut-off node stayed ready

- **Found by** the list of known bugs.
- **How it showed.** `/ready` was 200 at a node that could serve only its own part of the map.
- **Cause.** Most of its replicas had a leader, which an only replica always has.
- **Fix.** With one replica, it must also get an answer from one of up to eight other nodes. It need not if it leads half of the map, or in a cluster of two, where a cut looks like the other's death.
- **Test.** `test_with_one_replica_a_node_that_reaches_no_other_is_not_ready`.
- **Cost.** Up to eight messages for a check, with one replica only.
