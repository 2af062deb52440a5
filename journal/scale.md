# What each step up in size broke

The goal was 200 million features on 120 and on 1,000 one-core machines. One cluster of 12 servers started early on.
The next nine requests, for 150 machines down to 4, were refused for lack of capacity over three hours. The tenth
worked, with about an hour left to use it. [scale.md](../docs/reference/scale.md) has the figures.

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

## The figures of those visits

They are from coarse shards, with towns that changed every three minutes. [scatter.md](scatter.md) has what came after.

### 120 machines

One-core, 4 GiB virtual machines in three zones, with 9 to 14 four-core load generators and about 40,000 connections. Their network
is a tunnel that runs on each machine's own core, and processors differ by up to a factor of two. One run of each, in this order, at `d9a5e6f`.

The cluster was up 2 s after its nodes had started. 200 million lean features loaded in 67 s, into 1,601 shards, with 39 to 41 replicas a node.

| Load | Completed a second | Search p50, p99 (ms) | Fix p50, p99 (ms) | Gates | Median CPU and memory, from outside |
| --- | --: | --- | --- | --- | --- |
| The day for 8 minutes, with 3,000 long edits open | 68,013 | 1.3, 5.4 | 3.6, 10.5 | Passed | 35 to 38%, 47% |
| The day and the hot city for 165 s, with faults | 92,971 | 1.4, 32 | 3.9, 50 | Missed | Not read |
| Twice the day for 40 s, on the 119 that were left | 136,017 | 1.5, 9.9 | 4.4, 20 | Passed, barely | Not read |
| Three times the day for 50 s | 203,986 | 4.8, 348 | 13, 467 | Missed | 90%, 53% |

No operation failed, and none of 104,000 checked answers and 23 million writes was wrong. Of 832 long edits that landed, none was refused
needlessly, and none needed over two rebases. Each run but the second had 20 or 30 s of warm-up.

- **The day.** Other towns became busy every three minutes. 8 of the 480 seconds were outside the gates, five of them after one such
  change, with a p99 of up to 1.8 s. It has not been run for 30 minutes on separate machines.
- **The failures.** The hot city, 5,000 fixes and 20,000 inserts a second under a city-wide workspace, took 15 s to spread. Then five machines lost
  power in turn, one was destroyed, five were cut off, and two were cut off one way. Among them were the catalogue's leader, and
  all six coordinators of `varde check`, which worked across 19 shards. Its history of 82,000 requests kept every promise.
  A snapshot pinned before the day read the same afterwards, under 11 million old versions; [history.md](../docs/internals/history.md) has a run with 500 million.
  The slowest insert took 16 s, and some long edits hung on the destroyed machine until a minute after the run. The C++ client now leaves such a connection after 3 s.
- **Three times the day** is the target, and is missed. The least affected generator saw a search p99 of 26 ms, and one that was itself saturated 3 s.

These machines' speed varies from day to day. When their hosts were busy, the day took 85% of the median machine, and the tunnel twice
as much as Varde. Older builds then completed it but missed the gates, with a settled search p99 of 15 to 400 ms.

### 976 machines

The same kind of machines, with 14 generators; one run at `7ddaccd`, on busy hosts. The provider reported missing network links on 20 machines.

| Step | Result |
| --- | --- |
| Forming | Within 17 s |
| Loading 200 million lean features | 82 s |
| The day, for 170 s, the last 60 without a zone | **42,748 of 68,000 a second.** Search p50 8.7 s and p99 37 s; 4.25 million operations failed, most of them never started |
| CPU from outside | 43% on the median machine, and 100% on the three replicas that the errors named. The catalogue's leader was not busy |
| Losing a zone of 325 | 66 of 4,128 shards lacked a leader or a replica after 25 s, and none after 99 s |
| Checked | 34,998 answers and 2.5 million writes, none wrong |

The [likely cause](client-routes.md#going-round-a-leader) is fixed, but **the run has not been repeated**, and peak throughput a node was not measured.

## 300 and 981 machines, cut in advance

The figures are in the next section. These are the lessons.

**Cutting was the slow half of the load.** On 300 machines 62 of 124 s passed before the first feature. Each request carried 512 cuts from all over the map to one random node, which
had to dial most of the others, and requests went one at a time. Now a request cuts one shard and goes to its leader, with one under way for every four nodes, and a plan may hold 5,000 moves
instead of 2,000. We changed the three together. 981 machines then cut and spread in 45 s.

**Loaders that disagree.** Once, 13 of 14 loaders waited a minute for cuts that never came, and the load took 199 s. Our explanation is that the one which asks had read a list of nodes that was still
growing, and planned fewer. A loader now asks for what is missing itself after 15 s without progress.

**Rebuilding was worse than the loss.** When 100 of 300 machines froze, search p99 was about 2 s for 4 s. Twenty seconds later 24,000 shards were copied in 20 s, 111 machines were saturated, and p99 reached 2.9 s.
A serving host now copies four shards at a time. That was not run again at 300. In the same run 9 steps of one generator's long edits waited out their two minutes on frozen processes, whose kernels kept acknowledging. `varde check` could not
judge its history, since its search of the whole map, over 24,000 shards, did not finish in time just after the zone came back.

**On 981 machines the loss of a zone failed no operation,** but p99 was 1 to 5 s for 8 s, and again 2 to 4 s from half a minute later to the end of the run. The second spell settles at exactly the client's 2 s for connecting,
so we suspect clients that try dead nodes again when their 30 s of avoiding them end. Just after the partition healed, the catalogue counted only 81 nodes as up. We gave the machines back without learning why, or for how long.

**Three times the day failed there for reasons that a larger cluster does not cure.** 9,000 workspaces opened in 15 s, and the catalogue refused their pins. Generators could not connect, and the provider reported silent links to them. 154,749 of 204,000 a second completed.

**Fine shards made searches of the whole map too slow.** On 120 machines too, `varde check` could not learn its last outcomes: a filter without a box visits 24,000 shards in waves of 64, which took over the 8 s that a request has.
So no history has been judged on separate machines with this placement. Such a page should end early with a `next` link. Beside that check, and through two power cuts and a partition, one generator had no failed operation and a search p99 of 4.8 s.

**Links still grow with the cluster.** The median node had 125 at 120 machines, 233 at 300 and 195 at 981, and the most was 1,216, counting both directions. Neighbouring shards are on unrelated hosts by design, so a host's links grow with its shards.
Any node also coordinates for clients that have no route yet.

**A mistake that cost 25 core-hours.** The program had gained a shared library, the servers exited at once, and the script waited five minutes for them. It now runs the program first.

## The figures of those visits, before 0.4.0

### The day on separate machines

`scripts/bench/fleet.py`, with the release build and default settings: 68,000 operations a second from 40,000 tablets, 3,000 long edits open, and other towns busy every minute. Servers are one-core, 4 GiB virtual machines in three zones,
and there are 14 to 19 four-core generators. The network is a tunnel that runs on each machine's own core, processors differ by up to a factor of two, and their speed varies from hour to hour. One run of each.

The *floor* is a server that does no work, under the same requests on the same machines. The gates are twice its search p99 for searches, and five times for fixes.

| Servers | 120 | 300 | 981 |
| --- | --: | --: | --: |
| Load, s | 114 | 124 | 89 |
| Shards | 24,199 | 24,301 | 25,166 |
| Length of the day, s | 600 | 65 | 125 |
| The floor's search p99, ms | 12.0 | 10.5 | 16.1 |
| Search p50, p99, ms | 4.5, 115 | 2.4, 13.6 | 3.0, 33.8 |
| Fix p50, p99, ms | 17, 221 | 7.6, 28.9 | 8.8, 57.3 |
| The gates of latency | Missed 24 and 60 ms | Passed | Searches missed 32 ms |
| Seconds outside them | 595 | 9 | 31 |
| The stalest answer, ms, where 250 is allowed | 721 | 270 | 262 |
| The median machine busy, and the busiest, % | 73, 80 | 36, 55 | 21, 64 |
| Varde's CPU an operation, microseconds | 427 | 521 | 728 |
| Answers checked, of which none was wrong | 92,232 | 16,127 | 32,274 |

On 120 machines, a minute with the same towns busy throughout had a search p99 of 80 ms, so their changing makes it 1.4 times as long. The rest of the tail comes with the load:
on other machines of the kind, the floor's own p99 was 64 ms once it kept them half busy. The worst second had 1.7 s. All 508 long edits that came to an end landed, after two rebases at most.

Varde's CPU includes what an idle node uses, so an operation is dearer in a larger cluster under the same load. The history checker cannot finish on this many shards. Thirty minutes, the peak, and the brief's three failures together have not been run with this placement.

### Faults and other loads on those machines

| Servers | What | Result |
| --: | --- | --- |
| 120 | The hot city, 25,000 commits a second, begun cold | One generator's p99 was under 55 ms from the sixth second |
| 120 | Half the day, with two machines 60 ms away | Search p99 was 60 ms for 2 s, and then 17 to 42 ms. It was 11 to 25 ms before |
| 120 | Half the day, with two disks held to 40 operations a second for 12 s | **110 to 590 ms throughout.** Leaders began to leave after 5 s |
| 120 | Half the day, with one process frozen | 172 ms for one second |
| 120 | Half the day from plain clients | **Every machine saturated,** and a search p99 of 1.8 s. Each reply has 55 KB, and is forwarded |
| 981 | The day for a minute, with a zone of 327 cut off after 14 s | No operation failed. Search p99 was 1 to 5 s for 8 s, and **2 to 4 s** in the last 12 s |
| 981 | Three times the day | **154,749 of 204,000 a second completed.** The catalogue refused 9,000 new workspaces in 15 s, and generators could not connect |

## Figures from one machine, before 0.4.0

### Many nodes on one machine

`scripts/bench/national.py`, on a 32-vCPU AMD EPYC virtual machine that ran nothing else. All nodes and the generators
shared its cores and one disk. One run each.

| Nodes, features | Load | Search p50, p99 (ms) | Fix p50, p99 (ms) | Nodes' cores | Gates |
| --- | --- | --- | --- | --- | --- |
| 1,000, 15 million | 17,000 a second for 60 s, from 44,000 connections | 0.4, 1.8 | 2.2, 14 | 10.1 | Passed |
| The same | Beside `varde check`, losing a zone of 333, which was rebuilt after 23 s | 10, 893 | 77, 1,262 | Not read | Missed |

No operation failed, no checked answer was wrong, and the history kept every promise. In the first run the busiest of the 1,000 nodes was
the catalogue's leader, at 10% of a core.

### Growing, shrinking and hot spots

At `70e688b`, on a 32-vCPU AMD EPYC virtual machine with one disk. Three runs each. No operation failed, and no checked
answer was wrong.

**Six one-core nodes grow to twelve and shrink back** (`scripts/bench/elastic.py resize --seconds 55 --rate 11250`), with 3 million
features, at about half the highest rate inside the gates. Each second has its own p99, in ms.

| Phase | Took | Search p99, median second | Worst second | Fix p99, median second | Worst second |
| --- | --- | --- | --- | --- | --- |
| Before | | 1.1, 1.1, 1.2 | 1.6, 1.6, 1.4 | 5.0, 5.5, 5.4 | 11.6, 7.7, 6.9 |
| Growing | 7 to 8 s | 1.1, 1.2, 1.4 | 14.3, 3.4, 2.4 | 6.0, 5.2, 5.8 | 20.0, 15.5, 15.5 |
| Shrinking | 9 to 13 s | 1.0, 1.5, 1.4 | 1.4, 2.0, 1.9 | 4.6, 6.6, 6.4 | 5.9, 30.2, 10.0 |

The median second is at most 1.4 times as slow as before. Single seconds were more than twice as slow.

**The hot spot jumps** (`elastic.py hot-spot --rate 30000 --seconds 75`): 12 nodes, with all traffic on one town, which
changes twice in a run. p99 was back inside the gates after 2 to 4 s. After five of the six jumps, up to eight later seconds
missed a gate again, with a p99 of up to 1.3 s.

**One city starts as one shard** (`scripts/bench/hot_city.py --nodes 12 --seconds 50`) and gets 5,000 fixes and 20,000
inserts a second. One workspace has read all its roads. Another has searched the map for planted features. Meanwhile pairs
of clients each find a place empty and then build in the other's.

| Measure | Three runs on the disk | One on a file system in memory |
| --- | --- | --- |
| Commits a second | 24,978, 24,984, 25,002 | 24,994 |
| Shards at the end | 48, 52, 49 | |
| Phantoms planted | 1,727, 1,714, 1,741 | 1,759 |
| Caught, both by refusing the second client and in the workspace's conflicts, which listed nothing else | All | All |
| The first second inside the gates | 9, 14, 7 | 5 |
| Seconds outside them after that | 27, 25, 26, with a fix p99 of up to 1.4 s | None |

The later stalls come from twelve nodes sharing one disk. On 24 separate one-core machines the same traffic, on a town of
a few shards, spread within 12 s, and fix p99 then stayed near 11 ms.

### Many nodes at rest

`scripts/bench/elastic.py idle --seconds 60`, one run at `2f0c31a`: with 200 processes and 25,000 shards on one
machine, the median node uses 0.32% of a core, the busiest 0.71%, and the catalogue's leader 0.79%. A run at `70e688b`, beside
other benchmarks, gave 0.61, 1.19 and 1.23%.

`varde-scale --nodes N --shards S` simulates a cluster with empty shards, in virtual time and without counting CPU. It
cuts one shard into all the others, spreads them, and loses a zone. Rebuilding includes the 20 s of grace. The largest
run takes 11 minutes and 13 GB.

| Nodes, shards | All up | Spread | All led again | Rebuilt, from the loss | The catalogue's leader: messages a second when idle | MB a second while shards spread |
| --- | --- | --- | --- | --- | --- | --- |
| 10, 250 | 0.5 s | 1.5 s | 2.0 s | 22 s | 56 | 1.1 |
| 100, 2,500 | 1.5 s | 1.8 s | 3.0 s | 22 s | 120 | 5.9 |
| 1,000, 25,000 | 2.0 s | 32 s | 2.9 s | 29 s | 315 | 2.9 |

### Twice the peak

With `scripts/bench/overload.py --features 1M --seconds 7 --loads`, three one-core nodes are offered twice the mix's closed-loop peak that was
just measured, 16,000 to 27,000 operations a second. Three runs on the same machine. The peak itself varies by a fifth between
measurements. [testing.md](../docs/internals/testing.md#on-separate-machines) has the same test on separate machines, where a crowd of connections does worse.

| Clients | Completed, as a share of the peak | A new request that is served takes | One that gets 429 |
| --- | --- | --- | --- |
| A pool of 240 connections to each node | 96, 88, 109% | 13 to 22 ms | None did |
| Up to 8,192 connections, no retries | 111, 89, 114% | 9 to 12 ms | 1.9 to 2 s |
| The same, retrying | 114, 96, 95% | 38 to 56 ms | Not timed |
| No retries, through any node | 120, 104, 89% | 17 to 21 ms | 1.9 to 2 s |

No node was taken for dead, no turn of a loop took over 0.1 s, and no checked answer was wrong.

## Open

One node with four threads once left a shard without a leader for five minutes during a bulk load, with no fault
injected. Its log was lost. It did not recur in 59 more loads, nor in 3,100 simulated seeds of that shape. The build
predates the fix for the merge deadlock, which gives the same message, but it happened too early in the load for a merge.

A second search did not find it either: 40 real loads with shards of 3,000 features, so a hundred or more splits each, and 12,000
seeds of lone replicas that fork and move faster than they checkpoint. Reading the code found one fault on that path. A removed
replica waits for its children's checkpoints, and if it was added again meanwhile it acknowledged entries that it then
deleted. That is fixed, but the group recovers from it, so it is not the cause. The shard may also have had a leader: the
router said "no leader that answers" for any request that kept failing, and dropped the leader's own reason. It keeps it now.
