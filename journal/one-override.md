# An override is one election

**Problem.** `trust-disk` made a node's waiting replicas sound, and set a flag in its pings. Ordinary elections then chose among the copies, and four patches tried to keep them from choosing a stale one:
a veto when a majority of votes came from new disks, a search for copies under later memberships, a mark on outranked replicas, and a rule for outdated candidates.
Testers (models) lost confirmed commits past those in six ways. All six came from two things: an empty replica that is sound votes for anyone, and the flag never ended.

| Option | Why not, or why |
| --- | --- |
| Let any reachable voter veto once one vote is from a new disk, and clear the flag after a while | Empty replicas are still sound, so the stale copy wins as soon as the newest pauses for a second. The model's `LOOSE_TRUST` loses a commit with sound empty voters and three replicas |
| Rewrite the survivor's membership to itself alone, as etcd's `--force-new-cluster` does | The shard would confirm commits on one disk, and the rules for lone voters would take it for an old image. Not built |
| Take stock of all nodes, and give the newest copy a mandate for one election | Chosen. Doubts end as after a unanimous election, so nothing is stored and no message of Raft changes. That also lets it work before the format has risen |

The rules are in [src/replication/README.md](../src/replication/README.md#overrides).

## Who must answer

Waiting only for a shard's known members is not enough: the shard may have moved anywhere in the lost part of its log, and the catalogue may not have heard. So an override that gives up disks needs every node.
One after a mere reboot needs only a majority on its own disks, as before. The price is that an unrelated dead node must be replaced first.

A node of 0.3.0 or 0.4.0 cannot say what it holds. Any override is refused while one runs, so an override in an upgrade ends the upgrade.

## Memberships that were lost

The flag let a leader renumber its membership whenever its directory showed a later one, at any time. A limit in memory would be lost at a restart, and the heir may hear of the lost membership only after the catalogue is back.
So the heir's first entry leaps, as its term does. The leap also passes the shard's epoch, which tells any later leader that [the epoch has yet to leap](bugs/epoch-leap-forgotten-by-the-next-leader.md).

## Checks

`tests/models/override.pml` was written beside the first draft of the code, and searched before that ran. It holds for three voters with four faults and three elections (11.7 million states), and for five with three and one (5.2 million).
It loses a commit without each of four rules. It has no changes of members, splits, or leaders that do not know that they are deposed: `LostMajority` and `OverriddenLongAgo` play those in the simulator.
With the old override, 18 of the 60 seeds of `LostMajority` fail, and 8 of the 60 of `OverriddenLongAgo`.
