# `varde status` advised an override while the only current copy was merely down

- **Found by** an independent tester (a model), on power cuts and restarts. That an override gave up such a copy was known, and on purpose.
- **How it showed.** With one node stale, one empty and one stopped, status called `trust-disk` harmless. It cost 300 of 600 features.
- **Cause.** The override took a node's silence for the loss of its disk, and status took every waiting node for a rebooted one.
- **Fix.** [The override is refused](../one-override.md) until the node has answered or been replaced. `GET /cluster` makes the same plan without acting on it, and marks the node as `awaited`.
- **Tests.** `OverriddenThree.WaitForTheNodeThatMayHaveTheNewestCopy` and `test_nobody_is_led_to_give_up_a_node_that_is_only_down`.
- **Cost.** Every dead node must be replaced before disks are given up. While a node is down and a shard waits, `GET /cluster` asks every host for its replicas.
