# What each step up in size broke

The goal was 200 million features on 120 and on 1,000 one-core machines. One cluster of 12 servers started early on.
The next nine requests, for 150 machines down to 4, were refused for lack of capacity over three hours. The tenth
worked, with about an hour left to use it. [scale.md](../docs/scale.md) has the figures.

## From loopback to 12 machines

A tenth of Nordkart on a tenth of its nodes: 20 million features, 6,800 operations a second. It formed and loaded at
the first try. We expected each node to be a tenth busy, since loopback gave about 5,000 operations per CPU-second.
They were 25 to 76% busy, and the mix missed both latency gates.

**Packets and syncs cost more than the work.** The node's own process was under half of its machine's CPU; the rest
was the kernel and the network tunnel. Searches alone passed the gate, and so did fixes alone, though 67 fixes a second
took 24 to 45% of a machine, with 1,400 disk writes and over 10,000 context switches a second.

Our first guess was that the log's syncs went through the file system's journal. A test on one of the machines, 600
syncs each way, showed that the log already used nearly the cheapest:

| A small write, then a sync | Latency, ms | Context switches | Disk writes |
| --- | --: | --: | --: |
| Appended | 1.20 | 39 | 12.0 |
| Into allocated space | 0.48 | 17 | 5.4 |
| Over zeros, as the log does | 0.38 | 14 | 4.4 |
| Direct, with `O_DSYNC` | 0.28 | 14 | 4.5 |

So the number of syncs had to fall instead. A write now goes at once to only as many followers as a majority needs, and
the rest ride on the pings: two syncs and two packets instead of three and at least four. See [consensus.md](consensus.md).

**The load generator collapsed.** In one run a stall, whose cause we never found, made it open 24,000 connections, and
latencies stayed at seconds into the next run. The same load was fine a minute later. A client now keeps at most 48
exchanges with a node.

**Load was uneven, and invisible.** Shards estimated their load from counts, which left out the kernel. At 120 nodes the
busiest town needs more than 20 of these machines and may start as one shard. Loads are now scaled by measured busy
time, and a saturated shard is cut up to 16 ways at once. See [placement.md](placement.md).

## 120 processes on one machine

Nothing broke: the cluster formed in under two seconds, and 401 shards spread to 10 or 11 replicas a node. On a machine
at a load average of 70, a quarter of Nordkart's load gave no failed operation and no wrong answer, and a search p99 of
266 ms that says nothing about Varde.

On a quiet machine we then offered the full 68,000 a second, guessing 3,500 operations per CPU-second and so 20 of its 32
cores. It completed 35,000 to 52,000 where we have the figure. Spread over 120 processes, hardly any sync or wake-up is
shared, and they all have one disk. No answer was wrong, but overload cost leaderships: a starved node looks dead.
In one run so many shards were electing that almost no long edit landed. We did not get to the bottom of that run.

## 1,000 processes on one machine

They formed in 25 s, took 20 million features in 47 s and held 6,800 operations a second inside the gates. Killing a third of
them failed no operation. What broke was the clients' polling for routes: see [client-routes.md](client-routes.md).

We also lost a run to ourselves. 18 nodes at the full load gave a p99 of 860 ms and 594,000 repeats, and we began to look for
a stall. The generators had run out of file descriptors, which the client reported as "Operation canceled".

With a hot city and a dead node at once, 18 nodes did not recover in 50 s. Reading the planner showed one cause: a shard with a silent member could not
move until the grace period had passed, and its pieces inherited the member. A saturated host may now shed those. The machine was
oversubscribed in that run, so we do not know how much that explains.

## 120 machines

Forming and loading were never a problem: 2 s and 69 s.

**The first run of the day collapsed**, to 13,434 operations a second of 68,000, while the median machine was at 44%. The
busiest town wants about 12,000 a second and began on three machines, which can serve about 1,300 each. We had trusted
admission control, which had held on loopback at twice the peak. But the network here runs on the node's own core, at a higher priority.
By the end, the bulk load included, one of the three had received 9.3 million packets, and had had 23 s of CPU against the network's 73 s. It was refusing
requests, and still could not get a ping out. It was taken for dead again and again, so its shards could neither split nor move. Two things of ours multiplied the packets:

- The client took the slow node for dead, and sent its requests through the other 119, which all forwarded them.
- Each of those asked all three replicas who leads, up to 40 times a second for each shard.

Refusing cannot help when the packet is the cost, so the client has to hold back. Runs of 45 to 150 s, each with other busy towns:

| Change | Completed a second | Backlog cleared after | Moves under way once settled |
| --- | --: | --- | --- |
| None: 48 requests under way from each thread to each node | 13,434 | Never | |
| 3 instead of 48 | 68,139 | 25 s, and 25 s after a shift | 200 to 300, for ever |
| An allowance that narrows from 48 to 2, fewer inquiries, copies only off hosts 1.4 times the mean | 68,137 | 54 s, and over 30 s after a shift | 19 |
| The same with 1.1 times | 68,109 | 70 s | 8 to 25 |

The towns differed, and the last two began with cold caches, so the third column does not rank them. It may be that a fixed small
allowance is better. We kept the adaptive one since three held fixes would otherwise block a client's every request to a node.

**The planner never rested.** It called a host busy above 0.4 of a core, and here the mean is above that, so it copied shards for ever, and the
copying was load too. Each hot piece that moved also set off a copy of a cold 20 MB shard to even out sizes. Both thresholds are now relative.

**The tail stayed.** Settled, p99 was 50 to 400 ms at the full load and 15 ms at half. The same 120 nodes as processes on one machine give
3 ms at half. A node here spends two thirds of its busy time in the tunnel and virtual devices, and stalls behind them. We had no time to
separate that from stalls of our own. What we would try next: serve a new hot spot's searches from followers, which triples its first three machines, and
hand over pieces without first rewriting their files.

**It found a wrong answer** that 100,000 simulated runs had been told to allow: see [final-refusals.md](final-refusals.md).

## 976 machines

One run, with 20 minutes to go. Forming, loading and rebuilding a zone worked as in the simulator. The day did not: three machines at
100% and the median at 43%, which looks like the first run on 120 again. With eight times the nodes, everything that each node sends to a hot trio is
eight times as much, and 20 machines also lacked some of their links. We could not tell which it was.

## 120 machines again

The second visit had the stalls of [stalls.md](stalls.md) and [wide-commits.md](wide-commits.md) removed. It loaded in 228 s, cleared its cold start after 60 s,
and settled at a search p99 of 15 to 45 ms, with the median machine at 85%. The planner was the visible fault: 306 copies and 418 handovers in 40 s
of steady load. See [placement.md](placement.md#copies-that-cause-copies). That run was cut off before its answers were checked.

The third visit, with that fixed, passed the gates at once and at twice the load. **We cannot say how much of that is the fix.** The machines were also
much faster: the same day took 36% of one. On 24 of them that morning three times the day's load a node settled inside the gates, at a search p99 of 6 to 7 ms.
On 119 it did not, with the median machine at 90%. Nodes reported about the same work in both, 0.35 and 0.39 of a core. Generators varied too, from a p99 of 26 ms to
3 s against the same cluster. So some of the tail is theirs, and a run with more of them would tell.

What this size found:

- Six of nine generators did not finish. Each had a few connections to the destroyed machine with 197 unacknowledged bytes. See
  [client-routes.md](client-routes.md#a-machine-that-vanishes).
- Seven handovers a second went on for five minutes of steady load. See [placement.md](placement.md#copies-that-cause-copies).

Thirty minutes at this size cost 80 core-hours, and a useful run on 1,000 machines about 200. Failed starts and the first visit had spent the
allowance for both, which was our mistake: the 976 machines should have waited until 120 passed.

## Open

One node with four threads once left a shard without a leader for five minutes during a bulk load, with no fault
injected. Its log was lost. It did not recur in 59 more loads, nor in 3,100 simulated seeds of that shape. The build
predates the fix for the merge deadlock, which gives the same message, but it happened too early in the load for a merge.

A second search did not find it either: 40 real loads with shards of 3,000 features, so a hundred or more splits each, and 12,000
seeds of lone replicas that fork and move faster than they checkpoint. Reading the code found one fault on that path. A removed
replica waits for its children's checkpoints, and if it was added again meanwhile it acknowledged entries that it then
deleted. That is fixed, but the group recovers from it, so it is not the cause. The shard may also have had a leader: the
router said "no leader that answers" for any request that kept failing, and dropped the leader's own reason. It keeps it now.
