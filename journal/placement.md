# Placement: a stateless planner on a ring

## The problem

Shards are born where their parent was, so an import, or a town that becomes busy, piles up on three hosts. They must
spread within seconds and then stay still. Each pair of hosts that shares a group exchanges pings and keeps a
connection, so they must spread without making every host a peer of every other.

Figures from real processes come from a shared 32-core machine with a load average of 30 to 70. Counts and seconds
repeat well there. Latencies do not.

## The planner

[scatter.md](scatter.md) tells how one cost function later replaced the passes and thresholds below.

`catalog/placement/placement.cc` is a function from a picture of the cluster to moves. It keeps nothing, so a new leader has
nothing to recover, and tests run 1,000 nodes in a second. Moves go straight to the groups' leaders and are repeated
until heartbeats show them done.

**Few peers.** Named copysets were considered first. They must be stored, mended when a node leaves and rebuilt when one
joins, and a shard that changes set copies three replicas. Instead, hosts stand in a ring with the zones interleaved,
and a group's replicas are chosen within six places of each other. A swap stays in the neighbourhood. Where a whole
stretch is too full, a shard jumps to the emptiest one. The same planner with unlimited reach (`reach_` in `ring.cc`),
on 200 simulated nodes and 4,000 shards:

| A median node | Peers when idle | Messages/s when idle | Peers while rebuilding | Replicas a node, before and after losing a zone |
| --- | --- | --- | --- | --- |
| Any host | 44 | 345 | 85 | 59-63, 89-91 |
| Ring | 6 | 41 | 16 | 59-63, 89-95 |

The ring costs a little evenness, and more copying: one new node among 120 caused 253 copies to receive about 100,
since its neighbours are refilled by theirs.

## What measuring changed

**A margin between neighbours became a slope.** With "move if two hosts differ by 8%", that new node stopped at 73
replicas of 99. The margin is now measured from the cluster's mean.

**Refusing a snapshot cost more than sending it.** Replication offered 8 at a time, and refused learners backed off for
seconds. 1,000 empty shards took 29.5 s to spread over 100 nodes; with the limit left to placement, 3.0 s.

**Counted load was not load.** Shards estimated their work from requests and bytes, so that simulation would agree. A
host that was saturated by one town reported 0.2 cores, nothing split, and latency stood at 10 to 20 s for a minute.
Counts now only divide the loop's measured busy time among the shards.

**Halving is too slow for a hot town.** A saturated host shows one core of demand, however much there is. With 10,000
operations a second aimed at one town (`elastic.py hot-spot`, one run each):

| Policy | Nodes | Seconds until the first backlog was gone | Shards added by each town |
| --- | --- | --- | --- |
| Halve, move what shows (4246940) | 6 | 15 | about 20 |
| Cut 16 ways whenever saturated, assume five times the demand | 12 | 5, and 9 in a second run | 80 to 140 |
| As built: 8 or 16 ways, unless the shard is under 4 s old or no host has room | 12 | 3 | about 25 |

The rows differ in nodes too, so the first is no clean comparison. The second row's excess had two causes. Pieces that
were working off the backlog were cut again. And the scale was computed from the previous tick's estimates, so a
host's shards added up to three cores. A piece is also not copied while its files still hold its siblings: 16 pieces of a 50 MB
shard would have sent 2.4 GB from the host that had no time to spare. No run failed a request or gave a wrong answer.
The machine never held the latency gates for long, so "back inside the gates in 20 s" is shown only as far as the
backlog goes.

**Noise kept shards circulating.** A move for size or for leader count was allowed if it left loads no worse. With 20%
noise that was often true by chance, and a move for load then undid it: 23 moves in 200 quiet rounds. Such moves must now keep 15%
clear, and the test allows 10.

**A margin that grows with load is wrong near saturation.** Three nodes at 13,000 operations a second stood at 0.75, 1.0
and 0.87 for the whole run, and the busiest set the latency. Above 0.8 any gain of 0.05 is now taken: 0.88, 0.82 and
0.84. Applying that to the modelled load, which adds a share for followers, brought the circulation back (41 moves), so
it applies to the measured one.

**Children inherit a half-done move.** Cutting 25,000 shards on 200 nodes usually took 12 to 18 s, and sometimes over
two minutes. A shard with four voters had been cut into 5,000, which one leader then trimmed 64 at a time. It now trims
256 at a time, and hands them over in the same move.

## First results

`varde-scale` at 445c0d8, in virtual seconds, with empty shards and three zones. The lost zone holds the catalogue's
leader, and rebuilding includes the 20 s of grace.

| Nodes, shards | All up | Cut and spread | Every shard led again, as the catalogue sees it | Rebuilt, from the loss | Replicas a node at the end |
| --- | --- | --- | --- | --- | --- |
| 10, 200 | 0.5 | 1.0 | 2.0 | 21.5 | 95-104 |
| 100, 2,000 | 1.5 | 1.8 | 2.8 | 22.3 | 90-96 |
| 1,000, 8,000 | 2.0 | 7.6 | 3.4 | 22.9 | 36-38 |

Growing from 6 nodes to 12 and back (`elastic.py resize`: 2 million features, 6,000 operations a second) took 2 to 2.5 s
and 3 to 6 s. In four runs no request failed and no answer was wrong. The median of each second's search p99, in ms:

| Run | 6 nodes | Growing | 12 nodes | Shrinking | 6 again |
| --- | --- | --- | --- | --- | --- |
| Moves limited by bytes only | 3.2 | 5.0 | 3.5 | 7.4 | 4.5 |
| Also by the load that they disturb | 10.1 | 16.0 | 16.9 | 48.6 | 12.7 |
| The same | 7.4 | 12.8 | 6.5 | 15.2 | 13.1 |
| The same | 3.0 | 13.2 | 9.0 | 13.7 | 1.9 |

The aim was at most twice. These runs do not show it, nor that pacing by load helps: phases with no moves at all differ
by more than twice. It needs a quiet machine.

## Moves that clients do not feel

A quieter hour showed that the doubt above was deserved: growing took 1.7 s, and the worst second's search p99 went from
0.9 ms to 19. To see why, a throwaway build took a backtrace every millisecond once a turn had passed 1.5 ms. I expected
checksums and copying. Most samples were in system calls: waking another thread, which then took the processor, and
creating a file, which waited for the folder. So (`5e82020`, `31eaa0c`):

- Loops ask the kernel for short time slices, and background threads run as batch work. `SCHED_IDLE` would preempt
  better, but a saturated node would never merge, and a thread cannot leave it without privilege. It was not tried.
- A data file is made by the thread that first writes it.
- A host between 10 and 75% busy copies at a fifth of the rate, in 256 KB pieces, unless the shard needs repair.

Three nodes to six, one run each on the shared machine, search p99 in ms of the median second:

| Build | Before | Growing | Seconds to grow |
| --- | --- | --- | --- |
| Files made off the loop only | 7.4 | 9.9 | 2.0 |
| And short slices | 1.7 | 2.7 | 2.3 |
| And copies at 16 MB/s | 1.5 | 2.9 | 10.1 |

That does not separate the three, since other people's compilers moved the first column as much as any change did. Pinning
to processors and `nice` do not keep them out: a process in a session of its own gets its own share. On a quiet machine the three
together gave 1.1 to 1.2 ms both before and while growing ([scale.md](../docs/reference/scale.md)). The pacing costs five times the
duration, and its own worth is not shown. The benchmark had also been unfair, by starting new nodes on the old ones' cores.

## An idle catalogue

Among 200 idle nodes the leader used 2.6% of a core: a third on planning every 5 s, and most of the rest on 100
heartbeats a second. Planning now backs off to a minute. Hosts with nothing to say rest for up to 10 s. That alone broke
the test that a change reaches 100 nodes in 2 s, and would have delayed revoked tokens, so the leader rouses resting hosts when it
has news. The result is 0.79%. Two measurements on the way read 1.5 and 2.9%, because a few leaders had started before they
heard the benchmark's settings, and merged their shards during it.

With 25,000 shards on 1,000 simulated nodes, the first run was stopped after 7 minutes of spreading. A host holding nearly all
the shards compared lists with each of 1,000 peers twice a second, visiting every replica each time. It now keeps the lists.

## A city as one shard

With a million features in the one shard, the pieces exist within 2 s, but reach a fourth node only after 7 to 9 s. They wait
until their files no longer hold their siblings, on three saturated hosts. Ordinary shards, a quarter of that size, recover in 3 s.
Later the cluster stalls now and then for up to 2 s at half its processors. One such stall was traced: no turn or log write passed
40 ms, and the first split or handover came after it began. Handovers took 1 to 42 ms and splits 3 to 74. The cause is open.

## Noisy machines

On 24 separate one-core machines the planner never quite rested: one to four moves were always under way, and most seconds with a high
p99 had one. Loads were averaged over a second, and these machines lose up to a quarter of their time to their hosts, unevenly. An average
now has a memory of 8 s for small changes, 1 s for half again, and a quarter of a second for a threefold leap.

The same runs showed a town of 105,000 features cut into 105 shards, which most searches then crossed. While a backlog lasts, every host that
takes a piece is saturated by it, so cutting goes on. A shard under 16,000 rows must now be hotter to be cut. And a piece no longer
waits for its files to be rewritten, since the sender trims them ([storage.md](storage.md)). One run each, with the changes together:

| 24 machines | Before | After |
| --- | --- | --- |
| 10,000 a second on a town of one shard: backlog gone after | 18 s | 9 s |
| ... shards added | 105 | 79 |
| The mix at 13,600 a second: backlog gone after | 14 s | 6 s |
| ... moves under way afterwards, sampled every few seconds | 1 to 9 | 0 to 2 |
| ... search p99 of the median second afterwards | 11 ms | 9 ms |

Logging each silence showed that nearly all were false. A host that no longer shared a group stopped pinging, and its peer took that for a
death and gave up the calls that waited for it.

## Copies that cause copies

On 120 slow machines, steady load gave 306 copies in 40 s. A host's shards share out its busy time, so the work of sending a copy made them look hotter. At
0.8 of a core the planner then assumed five times that demand, and ordered more copies. The factor between counted and measured work is now believed slowly when
it rises, and a large shard must carry more load to be worth copying. The next run had about 40 copies around a change of towns, and few between.

**That was half wrong.** The independent check then saw one node's clients wait 9 s for 35 s. We suspected a new rule in the client. The node's metrics showed 66 s of
turns on 29 s of processor: its host had starved it, and a memory of 30 s had taught it to ignore that. With four spinning processes put on one core of six, under 18,000
operations a second, side by side and once each:

| A rise is believed | Search p99 at worst | Under 100 ms again after |
| --- | --: | --: |
| Over 30 s | 11 s | 34 s |
| Over 1 s, once the host has been saturated for 3 s | 6 s | 20 s |

The second is built. It has not met 120 slow machines, where the copying might return.

**Nearly idle shards circulated.** One rule moved any shard above 0.002 of a core off a busy host, and another gave it any shard below that, to even out the
number of leaders. A planner test with loads scattered around the threshold made 9,266 moves in 200 rounds. The two thresholds are now a factor of 20 apart.

## Handing over to a node that has just restarted

After 8 of 24 power cuts, shards stalled for up to 1.8 s, not at the cut but at the return. An empty-handed node is given leaders at once. We reproduced it with six
nodes, small shards and a write-heavy mix, counting restarts after which some operation took over 0.4 s:

| Change, each on top of the last | Restarts with a stall |
| --- | --- |
| None | 4 of 4 |
| Leaders apply their logs ahead of followers, and a successor must report no backlog | 1 of 4 |
| A backlog counts from 16 KB instead of 1 MB | About 4 of 8 |
| The successor must also have heard of the commits made before the handover began | 0 of 8 |

The second row fooled us. Logging each stage showed handovers that began 10 to 50 ms after the restart, when the successor had yet to report any backlog. The leader
stopped serving, waited a second for it, and gave up.
