# Repair that costs less than the loss

## The problem

A node that was away for under a minute caused 475 copies for its 105 replicas. It was rebuilt, deleted all that it had on its return, and was filled again. A lost zone started thousands of moves at once, and its return thousands more.

## Options

| Option | Verdict |
| --- | --- |
| Wait minutes before repair, as others do | Not built. A shard is one failure from stopping meanwhile, and a longer absence costs as much as before |
| Keep a removed replica's files, and copy only what differs | Not built. Replicas write their own files, so none match |
| Pace by each host's load and each shard's margin, and recruit beyond the ring's neighbours | Built |
| Rebuild at once, but keep the absent voter as a learner, called a standby | Built |

## Measurements

`scripts/bench/repair.py --rate 500 --memory-mb 256`: 30 nodes in three zones, about 850 small shards, 5 s of grace. A node holds about 85 replicas. Each phase is counted until 12 s after it is done.
The nodes shared four cores with compilers, at a load average of 60 to 120. Each row adds to the one above, and each cell has three runs.

| Copies | Node rebuilt | Node back | Zone rebuilt | Zone back |
| --- | --- | --- | --- | --- |
| 0.3.0 | 183, 187, 191 | 617, 580, 570 | 895, 888, 888 | 1,350, 1,538, 1,685 |
| Pacing and wider recruiting | 184, 197, 189 | 530, 575, 503 | 880, 872, 867 | 1,469, 1,618, 1,472 |
| Standbys | 191, 197, 195 | 352, 392, 381 | 861, 883, 885 | 515, 540, 534 |
| The lead stays, and the allowance holds | 192, 187, 186 | 77, 76, 77 | 865, 860, 852 | 116, 105, 112 |

| Moves | Node rebuilt | Node back | Zone rebuilt | Zone back |
| --- | --- | --- | --- | --- |
| 0.3.0 | 121, 126, 130 | 312, 292, 297 | 890, 882, 886 | 1,100, 1,212, 1,274 |
| As built | 133, 131, 128 | 118, 114, 113 | 864, 860, 851 | 924, 924, 925 |

Before the node died, the cluster was still tidying after the load, at about 70 copies in 12 s. That is most of what is left of the node's return, and the excess of its rebuilding.

No operation failed. Seconds outside the gates were 3 to 7 for the node and 13 to 15 for the zone with 0.3.0, and 4 to 5 and 8 to 17 as built. On this machine that shows nothing either way.

**Pacing and wider recruiting gain nothing in these runs.** The loops were nearly idle, so repair ran at full pace, with 588 to 859 moves at once for the zone. And a zone has only nine other nodes. Only the planner's tests show them:
on 120 nodes no host takes over a sixth of a lost one's replicas. The same goes for leaving two slow hosts. The steps of the pace are guesses, and have not met a loaded cluster.

## What went wrong on the way

- **Half of the standbys copied anyway.** The planner gave the lead to the new replica, whose log begins at its copy. And the returning node looked empty, which lifted the cluster's allowance and released all tidying at once. We fixed both together, so their shares are not known.
- **The first node of a zone to return was given the others' shards,** since each shard wanted its third zone. Each return now gives the rest another grace period.
- **A host that was merely silent became a standby** without the check of the format. Two upgrade seeds caught it.

## Costs

Logs are kept for a standby for up to an hour, within their usual memory. Quiet shards that have one are not balanced meanwhile. A shard whose log outgrows that memory is copied whole, as is one whose new replica wins an election.
Wider recruiting gives hosts more peers, and only later moves take those away again.

## Under load

The [simulated day](cpu-model.md) prices packets, syncs and copies, and checks no answers. These runs have 18 nodes and 3,245 shards, whose gated rate is near 10,000 a second:

```sh
varde-scale day --nodes 18 --features 20000000 --shift-seconds 999 --rate 5100 --seconds 100 --trouble kill --zone --trouble-at 5 --repair-after 5 --back-at 80
```

The loss takes the median machine from 34% to 47% busy, and the busiest to 70%, which is close to the gates with no repair at all. Repair at each host's own pace took the median to 70%.

| Seeds 11, 12 and 13 | Seconds outside the gates, of 95 | Copies a second |
| --- | --- | --: |
| Each host's own pace | 40, 46, 33 | About 100 |
| At most one copy for each host at once (`59252d45`) | 45, 47, 30 | About 60 |
| About one for three hosts | 17, 33, 11 | About 22 |
| That, and recruiting among neighbours. Chosen | 15, 16, 13 | About 22 |

**The aim of two seconds is missed,** and the gain is bought with time. In the last two rows the zone returned before half of it was rebuilt, so a whole rebuilding would have more such seconds. They are
narrow misses: the whole runs' p99 was 8.7 to 9.6 ms for searches and 24 to 26 for fixes. A shard is one failure from stopping for four times as long. A cluster that is under a fifth busy, or has lost only one node, is not slowed.

What decided it was a run on 120 machines, before these changes. Rebuilding took them from 50% to 82% busy, and a change of towns then cost seconds. Their loops read 30 points less than the machines, whose network shares the core, so a host's own
figure overstates what it can spare. And packets stayed half as many again after the copying had ended. We take that for the cost of wider recruiting: in the planner's test of 120 nodes it left a host with up to 29 peers, and recruiting among neighbours 13.

**Taking steps together lost** (`e292434f`). A move is about 45 messages, so I had all of a host's repairs step at its tick and share packets. With twice as many at once, the median machine was 5 points less busy at a slightly lower rate.
But the bursts made the tail worse: 22 of 27 seconds were outside the gates against 18, in one seed. Keeping a busy shard's leader where it was changed nothing.

**A zone's return takes one move for each shard that was rebuilt,** since each must give a vote back. That cannot be less. Those moves copy little, and only the first second of the return was clearly outside the gates.

One node at 6,700 a second, rebuilt after 5 s and back after 25, with seeds 21, 22 and 23. No operation failed.

| Seconds outside the gates, of 32, for the loss and the return together | 21 | 22 | 23 |
| --- | --: | --: | --: |
| Killed | 2 | 2 | 14 |
| Frozen | 2 | 2 | 8 |
| Cut off | 3 | 1 | 10 |

Restarting eight nodes in turn cost 8, 6 and 11 such seconds. Seed 23 was nearer to its own gated rate: its fix p99 was 17 to 30 ms before the fault.

## A schedule for a lost zone

Under the whole day, [120 machines](the-day.md) copied 6 shards a second, which is 70 minutes for a zone. Nine repairs were allowed at once, so each held its place for 1.5 s. The planner looks only twice a second at 25,000 shards.

**We had probably blamed the copies for the loss itself.** Two thirds of the machines carrying all the load go from 50% to as much as 75% busy with no repair. A move costs less than we thought:

| 3,000 to 5,000 shards, a lost zone, light traffic; one run each | Processor time of a move, on all its hosts |
| --- | --: |
| 24 real processes, data in memory, shards of 900 features | 7 ms |
| 18 simulated nodes, whose packets are priced as a tunnel's | About 25 ms |

In the first, walks of a host's 600 to 900 replicas took 8% of the servers' time: 3.3% for the log's budget, 2.2% for teams, 1.7% for reports and 1.1% for waiting replicas. That was at eight moves a second for each host.
The schedule needs 0.6, so **we left the walks as they are,** and a move is no cheaper than it was.

A wide repair now keeps to a schedule of eight minutes for all shards, weighted by their bytes. The old limit still holds where it is quicker. The catalogue's leader counts what is due, and saves up at most 2 s of it.
We did not build a queue of repairs at each host. It would react sooner to load, but needs a new message.

| 120 simulated nodes at 38,000 a second, one seed | Copies a second | Median machine, % | Search p99 of each second, ms | Fix p99 |
| --- | --: | --- | --- | --- |
| The last 4 s of the grace | 11, for relief | 52 to 58 | 15 to 17 | 58 to 100 |
| The first 18 s of rebuilding | 60 | 60 to 75 | 11 to 18 | 47 to 72 |

At that rate its 26,271 shards take a little over seven minutes. We did not play that to the end. The planner's own test does, with moves of 1.5 s, and fails with the old pace.
The simulator's machines are slower than the rented ones, and at 50,000 a second they collapse at the loss, with or without the first of these changes.
1,000 idle simulated nodes with 8,000 shards rebuild a zone in 22 s, grace included, both before and after. We did not put them under load.

## Faults on real processes

`node_failure.py --features 2M --repair-after 10s` on six nodes that shared four cores, with data in memory. **Compilers ran on the same cores,** at load averages of 30 to 80.
They, and not the servers, set the gated rate: 5,250 a second in one search and 1,969 in another, where 12,000 complete. So this is a weak test of "70% of the gated rate". A zone's loss ran at half of it.
No operation failed and no answer was wrong.

| Seconds outside the gates: the loss and rebuilding; the return | Gated at 5,250 | The same again | Gated at 1,969 |
| --- | --- | --- | --- |
| A node is killed | 2; 1 | | 1; 0 |
| ... frozen | **3**; 2 | **3**; 0 | 2; 0 |
| ... cut off | | **5**; 2 | 2; 1 |
| The worst of six restarts | 0 | | 1 |
| A zone is killed | 2; 1 | 2; 1 | 2; 0 |

A silent node always costs two seconds, since it is missed after 0.84. The others came 6 s or more later, and where we recorded it their search p99 was 9 to 24 ms. Three of the 96 calm seconds were outside too,
so we cannot tell them from the compilers. That needs a quiet machine.
