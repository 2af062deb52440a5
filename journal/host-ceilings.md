# One short ceiling for each host

## The problem

A leader reads only up to a ceiling, and its successor starts above it. Each shard logged its own. To make that cheap in a large cluster the ceiling was up to 30 s ahead, so every crash put cluster time
30 s further ahead for good: 230 s after eight kills on 18 nodes. Dates were inferred on top of that ([majority-time.md](majority-time.md)), and each leader had to confirm itself every 2 s so that a deposed one would not serve old answers for 30 s.
An earlier study tried 750 ms for each shard: Raft messages went from 40,000 to 133,000 a second on 30 simulated nodes. So the ceiling had to be short, and one for each host.

[src/replication/README.md](../src/replication/README.md#ceilings) has the design.

## Where it differs from the study's sketch

| The sketch | Built | Why |
| --- | --- | --- |
| One count of withdrawals for each host, matched to a confirm | A name for each pair of hosts, sent with the answers that a follower gives anyway | A vote would void the host's promises in all its groups. Now it voids only those to the leader that is gone, and a new leader has its pledges from its first entry. `raft/` is unchanged |
| Log the ceiling in the group at each change of members | Each host logs its own clock with its entries | No new entry, and no argument about quorums. It also holds for joint memberships, which can change the whole team in a round trip |
| The winner reads at once, and its votes wait | The winner waits before it leads at all | The wait is rare, and "the clock is above every lock" stays true |
| Each shard lowers its old ceiling once | Nothing | It has passed within 30 s of the upgrade |
| A setting for the lead | None | A leader that runs short asks at once. With syncs or round trips over half a second, reads wait for that |

## The model

The first one was a breadth-first search in Python. It took 77 s for 1.2 million states without a single fault, so it was rewritten for Spin. Timestamps are only compared with one read, so each is a bit.

| Members | Restarts or wiped disks | Elections | States | |
| --- | --: | --: | --: | --- |
| Three | 4 | 3 | 746,820 | Safe |
| A move by way of four | 2 | 1 | 24,854,823 | Safe |
| A move by way of a joint membership | 2 | 1 | 28,935,182 | Safe |
| The same | 1 | 2 | 37,473,791 | Safe |

All include handovers, splits and merges. Dropping any of ten rules gives a commit beneath a read. One is easy to get wrong: a follower may drop its floor when its leader hands over, but not on a plain resignation,
which a restarted host also sends. The model has no five voters, twins or overrides.

## Wait, or leap and repay

A successor may wait until its clock reaches the floor (the commit "Try waiting out the ceiling instead of leaping to it"). Or it may leap there, after which all hosts run one sixteenth slow until they are back in step.
Leaps would add up, so the debt is limited to 750 ms and the successor waits for the rest.

`leader_death.py --rate 500 --kills 8`, with 300,000 features on 3 nodes and a million on 18. One run each, on four cores of a machine at a load of 80 to 120, the three 3-node clusters side by side.
Each cell is the slowest write to the victim's shards (median and worst of eight, in seconds), and then the lead of cluster time just after the last fault.

| Nodes | Fault, and pause before each | 0.3.0 | Wait | Leap and repay |
| --- | --- | --- | --- | --- |
| 3 | Kill, 13 s | 0.04, 0.06; 13 s | 0.80, 0.83; 0 | **0.04, 0.05; 0.74 s** |
| 3 | Kill, 3 s | 0.03, 0.07; 15 s | 0.80, 0.85; 0 | 0.59, 0.62; 0.73 s |
| 3 | Freeze, 3 s | 0.87, 0.88; 6 s | 0.98, 1.05; 0 | 0.86, 0.88; 0.12 s |
| 18 | Kill, 13 s | Not run | Not run | 0.22, 0.28; 0.73 s |
| 18 | Kill, 3 s | 0.12, 0.19; 230 s | 0.84, 0.86; 0 | 0.63, 0.80; 0.73 s |
| 18 | Freeze, 3 s | 0.86, 0.94; 225 s | 1.03, 1.12; 0 | 0.84, 0.88; 0.74 s |

Without a fault the same writes took 0.01 to 0.03 s on 3 nodes and 0.1 s on 18. The script kills just after a round of writes, when promises are fresh, so waiting costs more here than the study's 0.45 s.

The leap won: a lone crash costs what it did, and crashes in a row cost less than waiting. Its price is that dates are up to 0.75 s late for 12 s after a failover.

A planned handover should do neither. At first the third voter was often asked before it heard of the handover, and its vote carried a floor. A tester (a model) measured a p99.9 of 367 ms under drains.
With the successor ignoring those floors it is 9 ms. The model has that rule too, but the table above is from before it.

## Not measured

The messages and CPU that the confirms and the shards' own ceilings took at scale, and the cost of the clock's 20 bytes with each record of entries.
