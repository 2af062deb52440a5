# The documented replacement was refused on four nodes with five replicas

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Four nodes with `replicas` 5 keep three. One died and a new one joined; `varde admin remove` of the dead one then said "too few nodes would be left for 5 replicas".

**Cause.** The dead node counted as active, so the newcomer raised the number of replicas due to five, and the drain would have lowered it.

**Fix.** From format 3 the leader notes in `DrainNode` that the node is down. Such a node may go if no group has five replicas and three remain due,
or if no group has more replicas than remain due. Groups begin to grow to five only while five nodes are up.

**What failed.** At first a dead node could always go if three remained due, on the argument that three survive as many more failures as five with one dead. That holds for service, not for data, and the node may only be
rebooting. Seed 1058 of the simulator drained a down node of five, which silently left three replicas, and then lost two disks. The product was changed, and the simulator was not.

**Tests.** `Removal.ADeadNodeGoesAlthoughItsSuccessorHasRaisedTheReplicasThatAreDue`, and its counterpart `ADeadNodeStaysIfThatWouldLeaveOneReplica`; `ADeadNodeOfFiveReplicasStaysUntilItHasASuccessor`.

**Cost.** A field in a command. On five nodes with one down, raising `replicas` to 5 takes effect only when it is back.
