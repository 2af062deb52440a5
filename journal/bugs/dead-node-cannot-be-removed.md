# The documented replacement was refused on four nodes with five replicas

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Four nodes with `replicas` 5 keep three. One died and a new one joined; `varde admin remove` of the dead one then said "too few nodes would be left for 5 replicas".

**Cause.** The dead node counted as active, so the newcomer raised the number of replicas due to five, and the drain would have lowered it.

**Fix.** From format 3 the leader notes in `DrainNode` that the node is down. Such a node may go if three replicas remain due, which survive as many
further failures as five with one dead, or if no group has more replicas than remain due.

**Tests.** `Removal.ADeadNodeGoesAlthoughItsSuccessorHasRaisedTheReplicasThatAreDue`, and its counterpart `ADeadNodeStaysIfThatWouldLeaveOneReplica`.

**Cost.** A field in a command. Removing the dead one of five nodes now leaves three replicas until another joins, where it was refused.
