# Using a whole machine

With 0.2.0, three nodes of four threads passed the gates at only twice the rate of three nodes of one. A study at 16,000 operations a second blamed two things: the busiest lane took up to 31% of the requests, and syncs a commit
rose from 0.24 to 1.66. It proposed that any thread search any shard, and that a node have one log.

Neither was built. In steady traffic lanes are even, and an operation costs about a tenth more than with one thread. **What does not scale is a change of towns,** because the map was cut by the number of nodes.
The target of 8 times PostGIS needs an operation to cost about half as much, with any number of threads. The highest gated rate was not searched for again.

Real runs are of `scripts/bench/lanes.py`, with 3 million features and the plain build on a 32-vCPU AMD EPYC VM. In many, its processors waited for their host for 200 to 900 s in all; those that are called quiet waited under 15 s.

## What more threads cost

Counters from "Switches and counters for a trial of nodes with several threads", with long edits, one run each. Only the first was quiet.

| For 100 operations | One thread, 15,000 a second | Four threads, 48,000 |
| --- | --: | --: |
| Shards | 28 | 118 |
| Searches whose keys span shards; legs to another host | 3.0; 0.2 | 13.1; 9.3 |
| Parts of commits on several shards | 0.7 | 2.9 |
| Packets between hosts | 12 | 29 |
| Syncs | 3.2 | 5.3 |
| Searches that waited for a pending commit | 0.3 | 2.0, for 6.5 ms each |
| Microseconds for one operation | 191 | 205 |

The logs' threads took 8 to 14 microseconds an operation, and 3 with files in memory. That bounds the gain of one log at 3 to 7%. With eight threads at 40% load they took 33, since calm lanes do not batch.

## A change of towns

The busiest town takes about a fifth of the traffic, and is often one shard. Three replicas can search it, which is the whole of three one-thread nodes but an eighth of three with eight. So it had to be split and copied
by the hosts that had no time, as [on 120 machines](scatter.md). The cure is the same: cut towns in advance. It only had to count threads.

The client made it worse. It allowed so many requests under way to each *node*, so one swamped thread held up those for the others. Each thread now has its own allowance.

Simulated, with "Switches for a trial of several threads, real and simulated": about 70% load, an operation of 370 microseconds, and one change. Each figure is the worst second's search p99 after it, in ms, for one seed.

| Three nodes of | Eight threads, three seeds | Shards | Four threads, one seed | Its microseconds |
| --- | --- | --: | --: | --: |
| As it was | 9,175; 11,928; 5,898 | 222 to 258 | 29 | 358 |
| An allowance for each thread | 512; 10,224; 852 | 211 to 282 | 58 | 360 |
| ... and cuts for every thread | 12; 10; 9 | 860 | 5 | 367 |
| ... and further threads counting half | 8; 9; 10 | 700 | 11 | 360 |
| ... and cuts for every thread, with fixed teams of the same lane on each node | | | 10 | 360 |

At a real processor's speed and 54,000 a second, four threads had 12 and 1,311 without cuts, and 9 and 6 with half. The simulated map is thinned, so its fixes conflict more than real ones.
These runs begin at full load with no warm-up. Even with cuts, their first seconds had a p99 of 12 to 2,884 ms, and I did not find out why some are so slow. Fixed teams began worse in their one run: 69 against 12.

Real and quiet, three nodes of four threads, 38 s with two changes, old and new in turn with one seed for each pair. "New" cuts for **every** thread, and has the other two changes. No checked answer was wrong.

| A second | | Search, fix p99 in ms | The worst second's search p99 | Microseconds | Elections | Load, s |
| --: | --- | --- | --: | --: | --: | --: |
| 42,000 | Old | 4.6, 17.4 | 30 | 172 | 98 | 6.0 |
| | New | 3.9, 14.5 | 6 | 180 | 3 | 6.0 |
| 46,000 | Old | 3.9, 15.2 | 27 | 159 | 100 | 4.6 |
| | New | 4.7, 16.6 | 7 | 173 | 7 | 6.0 |
| 50,000 | Old | 4.5, 16.9 | 56 | 156 | 98 | 4.7 |
| | New | 5.0, 17.2 | 9 | 168 | 24 | 6.1 |

All six passed the gates. **The cuts remove the bad seconds, but cost 5 to 9% more CPU, and a whole run's p99 is no better.** On four cores in all, the load took 18 s against 11, and a node then had 420 MB against 130.
Counting a node's further threads half makes 430 shards there instead of 640, but a light load on a million features still cost 278, 271 and 284 microseconds against 219, 232 and 237, side by side on a busy machine.

**So only threads beyond four a node count.** Three nodes of four are cut as before, and still have one to three slow seconds at a change. Three of eight get 12 shards to a town,
between the 10 and 21 that were simulated. They pay what fine cuts cost; without them they fell seconds behind in every simulated run.

Eight real threads could not be judged. They leave 8 of 32 processors to the generator, which was 2 s late at 46,000 a second with both builds, while the loops were 40% busy.

## Reading beneath pending commits

On one map, conflicts of searches with commits grow with the square of the rate. Two searches in a hundred that wait for a round decide the p99 by themselves, and each sends a round off early.
A much searched shard's followers may already answer from 200 ms ago, so its leader now reads just beneath the commits in the way, within the same limit. Fixes ask for the leader, and still wait.

The switch was flipped each second in one running cluster. Without, and with:

| | Searches that waited, in 100 | Syncs for 100 operations | Microseconds | Median of the seconds' search p99, ms |
| --- | --- | --- | --- | --- |
| One thread, 15,000 a second and nearly saturated, quiet | 0.3, 0.0 | 3.2, 2.9 | 191, 185 | 39, 23 |
| One thread, closed loop, quiet | 0.1, 0.0 | 1.9, 1.8 | 143, 138 | 9.6, 8.6 |
| Four threads, 48,000 | 2.0, 1.0 | 5.3, 5.1 | 205, 205 | 22, 26 |
| Four threads, closed loop | 2.4, 1.0 | 5.0, 5.1 | 245, 247 | 38, 39 |

It halves the waits. **With four threads no gain in the p99 was shown,** on a machine whose own stalls were larger. That prototype did so for every shard, popular or not.

**That weakened a promise, and half of it was taken back.** A commit to several shards is acknowledged while its parts are still pending, so a leader missed ten of ten such commits in a test. It now passes only parts that are alone,
whose outcome nobody can have heard, and never goes beneath an applied commit. What that costs in waits was not measured.

## Switches that were not kept

In the same run at 48,000 a second, for about six seconds each:

| | Search p99, ms | Microseconds | Of a lane's waiting for a processor |
| --- | --: | --: | --: |
| As it was | 22 | 205 | 27 |
| Each lane pinned to a processor; with its log's thread | 13; 17 | 204; 207 | 16; 21 |
| Polling for 100 microseconds before sleeping | 24 | 214 | 29 |
| Replies sent at once, not at the end of the turn | 30 | 212 | 25 |
| The pacer's longest gap from 60% load | 18 | 205 | 26 |

Pinning shortened the waiting in every run, but a closed loop did 36,100 with it and 35,100 without. It is the next thing to try on a quiet machine. It would harm nodes that share processors, so it needs to know that they do not.
Splitting only above 90% of a core halved the crossings, but cost the same 207 microseconds, and fell 9 s behind.

## At saturation

Three nodes of four threads, 3 million features, the plain build and no long edits, on a quiet 32-vCPU VM whose other cores ran the generator and, in two runs, another benchmark. The mix from 384 clients for 6 s:

| | Thousands a second | Microseconds an operation | The idlest and the busiest lane, % of a core | Syncs a second |
| --- | --- | --- | --- | --- |
| As it is | 69, 70, 91 | 162, 148, 122 | 61 to 71, 52 to 84, 60 to 83 | 2,640; 3,026; 2,852 |
| Lending connections | 67, 68, 93 | 166, 155, 124 | 61 to 78, 60 to 83, 68 to 79 | 2,894; 2,920; 2,817 |
| Files in memory | 86, 92 | 126, 117 | 63 to 86, 60 to 86 | 3,559; 3,487 |

With 90,000 a second offered, and other towns every 6 s, it completed 88,000 to 94,000 at 118 to 125 microseconds, far outside the gates. With its files in memory that was 117, and with lending 131 to 144.
One-thread nodes took 95 to 102 on a smaller map. So four threads complete a little over three times as much.

The 2,500 to 2,800 syncs a second of those runs are about **0.24 a commit, as with one thread**. The study's 1.66 came from spreading one thread's rate over four: a calm lane does not wait to batch.
Files in memory bound what one log could gain: 6% at the fixed rate, and a fifth in two closed loops, where the third run on the disk was as fast without them.

## Lending connections lost

Sockets, HTTP and signing are two thirds of a search, and need no shard. So in "Lend a busy lane's connections, and read a turn's requests first", a lane above 70% moves a connection every 20 ms to the idlest lane,
which passes the searches back as messages. That lets any thread serve any shard with no shared store.

We expected it to help just after a change of towns. On one node of three threads, with 24,000 searches a second on one town that changed every 3 s, on a machine at a load of 50:

| | Microseconds a search | p99, ms |
| --- | --- | --- |
| As it is | 55, 52, 53 | 197, 106, 819 |
| Lending | 63, 59, 68 | 154, 176, 1,425 |

The hop encodes, copies and compiles again, and wakes two threads. The tails of so busy a machine say little, but nothing speaks for it. It was not tried on a quiet machine near the gated rate.

## Options that were not built

| Option | What it needs | What it could give |
| --- | --- | --- |
| One log for the node | A shared segment is freed only when every lane has checkpointed; recovery, the sealed stop and full disks become the node's; a conversion of released folders | At most what files in memory gave |
| One link to each peer | A thread that reads for the others, or a lock | Fewer packets, for one more wake-up for each. The hop above suggests a loss |
| Any thread reading any store | The owner gives out a grant, as to a follower, with an immutable view of its files and a memtable that can be read while it grows; a block cache for each reader, or a shared one | A hot shard's searches on every core without fine cuts, and so without their cost. Answers would be as old as a follower's |
