# Removing a node destroyed the shards that were moving to it

**Found by** an independent tester (a model), on disks. A design review added that nodes which are down counted among those left.

**How it showed.** With no fault, `varde admin remove` of a node that had just joined said "0 replicas left" and barred it. Shards that had
meanwhile made it a voter, or their only one, answered 503 for good.

**Cause.** `RemoveNode` counted the voters in the catalogue's map, which lags behind the groups by a heartbeat and knows no learners or
moves. Draining did not cancel a move to the node.

**Fix.** The catalogue's leader vets the command before it proposes it (`catalog/leader/departures.h`). A host that knows a node to be draining
starts no move to it, and the dispatcher withdraws those under way. The removal then waits until the leader of every shard, knowing of the drain,
has reported the shard off the node and its members at rest. The leader asks for those reports by changing the number that hosts took for its term,
so it works with nodes of 0.2.0 and no replicated rule changed. A drain of a living node is refused if too few of the others are up.

**Tests.** `Removal.WaitsForShardsThatAreOnTheirWayToTheNode` and `Removal.ANodeThatIsDownDoesNotCountAsLeft` in `src/catalog/tests/removal_test.cc`.

**Cost.** A removal takes a round or two of heartbeats longer, in which every shard is reported afresh. No node can be removed while some shard has no leader.

**Rejected.** Checking only the dispatcher's own moves: it forgets them at a change of leader and when it gives up, while the shard goes on.
