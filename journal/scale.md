# What each step up in size broke

The goal was 200 million features on 120 and on 1,000 one-core machines. **Those machines could not be had.** One
cluster of 12 servers started. Five later requests, for 150, 130, 40, 14 and 7 machines over 55 minutes, were all
refused for lack of capacity. So what we learnt from real machines comes from one early build, and none of the changes
that followed has been tried on them. [scale.md](../docs/scale.md) has the figures.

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

## Open

One node with four threads once left a shard without a leader for five minutes during a bulk load, with no fault
injected. Its log was lost. It did not recur in 59 more loads, nor in 3,100 simulated seeds of that shape. The build
predates the fix for the merge deadlock, which gives the same message, but it happened too early in the load for a merge.

A second search did not find it either: 40 real loads with shards of 3,000 features, so a hundred or more splits each, and 12,000
seeds of lone replicas that fork and move faster than they checkpoint. Reading the code found one fault on that path. A removed
replica waits for its children's checkpoints, and if it was added again meanwhile it acknowledged entries that it then
deleted. That is fixed, but the group recovers from it, so it is not the cause. The shard may also have had a leader: the
router said "no leader that answers" for any request that kept failing, and dropped the leader's own reason. It keeps it now.
