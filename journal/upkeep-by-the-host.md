# What an operation costs in a large cluster

## Against 0.3.0

`scripts/bench/per_host.py`, with 200 leaders a node, on a 32-core virtual machine that ran two such clusters at once. The versions ran in turn, for 18 s each, with no change of towns.
0.4.0 was at the commit "Go back to overlapping teams", so it includes other work on searches and commits. No checked answer was wrong.

| For each operation | Aim | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| Packets, 21 nodes at 570 a second each | 0.6 | 1.46; 1.35 | 0.76; 0.72; 0.71 |
| ... microseconds | 0.7 of 0.3.0 | 425; 340 | 347; 329; 332 |
| Packets, plain clients at 285 | 2.5 | 6.77; 6.51 | 5.70; 5.86 |
| ... microseconds | | 1,002; 743 | 821; 821 |
| Packets, 120 nodes at 69, with 82% of the shards empty | 1.0 | Not run | 1.06 |

**Every aim was missed,** and no gain in processor time is shown: the two runs of 0.3.0 differ by more than the versions do. A third run of 0.3.0 stalled for over 10 s in both clusters, and gave no counts.
The first of 0.4.0 missed the gates through one bad second. We do not know the cause of either. On the disk, loading took 51 to 57 s against 31 to 52.

Of the 0.72, replication is 0.33, [crossing searches](borders.md) 0.22, and the votes, outcomes and fetches of commits on several shards 0.07.

## Step by step

21 nodes at 120 operations a second each, with three builds side by side on six shared cores. No run was inside the gates. The last build has others' work too.

| Packets for each operation | All | Pings and standing grants | Crossing searches |
| --- | --- | --- | --- |
| With [host ceilings](host-ceilings.md), which had already ended the confirmations | 1.57; 1.62; 1.52 | 0.34; 0.35; 0.35 | 0.38; 0.42; 0.35 |
| Four peers, fewer extra pings, squarer cells | 0.93; 0.89; 1.02 | 0.06; 0.06; 0.06 | 0.38; 0.37; 0.42 |
| Standing grants | 0.79; 0.91; 0.93 | About 0.07 | 0.25; 0.28; 0.31 |

The gain of squarer cells is lost in the difference between seeds.

## Pings and ticks

A host on 120 nodes had 4.4 peers on average, and 7 at most. Crossing searches still keep some 50 links open at each, which close within a minute of rest.

A leader with over two followers pings twice a tick only while it is busy. On 18 quiet nodes the slowest write after each of five faults took at most 0.63 s for a kill, and 1.04 s for a freeze, which had been 0.88.

Only shards that were changed or asked are ticked, and the others every 8 s. With all these changes, an idle node of 60 with 300 replicas used 0.54% of a core, against 0.80% (`elastic.py idle`, one run each).
The catalogue's leader used 2.2% against 1.8%. With 600 replicas, on 120 nodes, the mean was 0.76%. A thousand nodes were not run.
In one later run of 100 nodes with 10,016 shards, the median node used 0.54%, the busiest 1.02% and the catalogue's leader 5.9%. On six busy cores, 250 nodes timed out while their 25,000 shards were being cut.

## Where the processor time goes

A profile of 12 nodes with 200 leaders each, at 450 operations a second each and 350 µs an operation, on four cores of a busy machine:

| Share | Work |
| --: | --- |
| 10.7% | The planner, on the catalogue's leader: a fifth of a core |
| About 5% | Heartbeats, ticks, pings and standing grants |
| 6.7% | The log's thread |
| 7% | Applying entries, and Raft's own flushes |
| 13% | Sending, receiving and `epoll` |
| The rest | The requests themselves. No function stands out: parsing one's HTTP head takes 7 µs, which we put down to cold caches |

So upkeep by the shard was a sixth, and removing all of it could not have given 0.7 of 0.3.0.

**The planner** ran whenever a heartbeat carried any figure, five times a second, and weighed every shard to find nothing. Now only a leap of load, a changed shard or a host in distress does that at once.
Drifting figures wait a millisecond for each shard. Once the shards had come to rest, its thread went from 36 µs an operation (one run of 56 s) to 3 to 20, mostly under 10 (spans of 10 s in one run). While shards move it runs as before.
Half of a plan is finding the borders again, which is not mended.

**Heartbeats** described and hashed every shard that a host leads, and each move hurries one. On 9 nodes with 16,400 shards, no clients and about ten moves under way, that was a third of all processor time.
Now only shards that have stirred are looked at, and it is 2%. With both changes those nodes used 0.39 to 0.59 of a core in five runs, against 0.67 to 0.73 in three. What is left is the planner, `Hub::survey`, `Replicas::waiting` and `Budget::review`, which still visit every replica.
Sixty nodes with 300 replicas each used 0.45, 0.39 and 0.39% of a core each, against 0.60, 0.59 and 0.32% side by side. Empty shards were still merging in most of those runs, so that shows no gain.

[scale.md](../docs/reference/scale.md#the-cost-of-an-operation) has the result on 21 nodes, with other work of that day: 0.83 to 0.86 of 0.3.0's time, where the aim is 0.7, and as many packets as before.

| Considered | Why not |
| --- | --- |
| `TCP_QUICKACK` off after each send, against bare acknowledgements between nodes (0.27 an operation) | No gain showed at 150 a second (0.75 against 0.77), in one run each while shards were moving |
| Rounds every 40 ms on a saturated host | On 120 saturated machines a host proposed 120 entries a second, in rounds 11 ms apart. By calculation it saves 3% of the machine |
| Clients send a crossing search to the leader that follows the other shard | Not built. Routes would need every shard's replicas |

## A lost zone

Hosts under a fifth busy counted as idle, and each rebuilt 256 shards at once. That may explain the slow seconds [at the end of the grace](cost-of-0.4.0.md). Repair is now paced as soon as there are clients.
It has not been timed on a quiet machine. The return still moves every shard once, since each must take back its replica in that zone.

`repair.py` on 18 nodes at 3,000 operations a second, once each, side by side. The machine was too busy for either to hold the gates, with or without a fault.

| | Zone rebuilt: seconds, moves at once | Zone back: moves, copies | One node rebuilt and back: copies |
| --- | --- | --- | --- |
| Before | 7, 415 | 786, 49 | 139, 14 |
| Paced, and with borders weighed | 8, 49 | 841, 91 | 167, 27 |

## What other placements brought out

- The planner moved a shard that an override had left superseded. It then no longer named the lost shards beside it, and the mending never ended. `RecoveryOfSeven` shows that only if borders are weighed in small clusters too.
- With round trips of 300 ms, trials overlapped and split the vote five times in a row. A candidate now gives way to a higher rival in every trial.
