# A slow host, and a flooded one

## The problem

A node at a third or a tenth of its speed cost 5 to 11 bad seconds, and a dead one 2 or 3. On 450 machines the slowest were those whose hosts took their time. Copying shards off them made them slower,
while a change of leader costs nearly nothing. And under a flood, sound nodes were taken for dead.

## Relief

A host that has been over 90% loaded for two ticks hands leaderships to followers that have room, by the loads that come with their pings. It gives a third, and more in each round, since a loop that never rests
cannot tell what it is asked. It gives all at once if its requests take 1.6 times as long as the cluster's. Three rules keep leaderships from going round: an heir must stay under 80% and 15 points below the giver,
a giver takes nothing back for 10 s or more unless it is half idle and a saturated host needs it, and meanwhile it shows the planner no room.

We did not count such a host as *slow* for the planner, since that has copies made.

`varde-scale day --trouble processor`, one seed each. A bad second has a search p99 over 100 ms or a fix p99 over 250.

| Nodes; slowing | Bad seconds by the planner alone | With relief | Fix p99 in the next three seconds, ms |
| --- | --- | --- | --- |
| 21; 3 times | 0 | 0 | 37, 46, 29; with relief 27, 25, 25 |
| 12; 3 times | 1 | 1 | 69, 65, 83; with relief 56, 39, 38 |
| 21; 10 times | 5 | 4 | |
| 12; 10 times | 3 | 3 | |
| 12; frozen | | 1 | |

For the rows of 12 nodes, a patch that is not kept had the simulator bound clients' input in a turn, as below.

**So relief helps a host that is somewhat slow, and hardly one that is very slow.** At a tenth of its speed a host's turns grow to most of a second. Its ticks come late, it shed only after 2 s, and each step of a handover
takes another such turn. Followers replaced it a second later, for its silence. Acting after one tick took the worst search from 2.9 to 2.6 s, and would let one stall move shards, so we kept two.
What is left to try: followers that judge a leader by its round trips and depose it, and clients that leave a node which is slow but alive.

On real nodes the target is not shown. `slow_node.py --nodes 6 --features 300k --day 100 --seconds 12` ran on three cores of a machine at a load of about 100, where the rig's own slowing varied from 2.6 to 5.3 times. No checked answer was wrong.

| Two runs in turn | Before | After |
| --- | --- | --- |
| 3 times as slow: bad seconds of 12; worst search p99, s | 11, 8; 4.2, 1.6 | 10, 7; 1.9, 0.3 |
| 10 times | 12, 12; 4.8, 13.4 | 12, 10; 11.3, 6.5 |
| Live nodes taken for dead | 16, 0 | 7, 0 |

It needs a quiet machine, and the full 21 nodes.

## The flood

Three nodes share one core with 40 busy loops, and 9,000 connections write to two shards each, for 15 s. With 6 to 24 such loops no node was taken for dead.

| In each run | Nodes taken for dead | Commits | 504 |
| --- | --- | --- | --- |
| As it was | 3, 3 | 3, 17 | 0, 3 |
| Peers are read in every turn, and clients for 20 ms of it | 3, 2 | 34, 60 | 156, 174 |
| **And two hosts that are both over 95% loaded bear 4 s of silence** | 0, 1, 1 | 31, 69, 67 | 87, 193, 457 |

**So it is rarer, and not gone.** We did not trace the silences that are left. More requests start, and more of those run out of time.

We had expected the first change to do. A poll reports 1,024 sockets, so a peer could go unread for several turns, and a test shows that. But at a fortieth of a core, 35 ms of work is a turn of 1.5 s, whatever is in it.
The second change costs a frozen leader's shards 4 s in place of one, where it and its followers were all saturated. A process that dies is still replaced at once.

## A slump

On quiet cores a node at a third of its speed cost at most two bad seconds, and one at a tenth three or four. Its log showed why: it never began its relief. Its turns took 170, 340 and 770 ms from the very first,
so its ticks were seconds apart, and leaders left only by the planner's orders or for its silence.

We had meant followers to depose it. But they would judge by a shorter silence, which is how a flood costs leaders. The host knows more: it looks every 40 ms at how much [effort](../src/base/effort.h) it has got done for its busy time.
An overload does not lower that much, and a stall is one look. After one bad look of 80 ms it states a full load and pings all peers. After another of 100 ms it resigns all that it leads, with no stages, to followers under 90%.
So hosts that slump together hear of each other first, and nothing moves.

`slow_node.py --seconds 8 --times 10 3 10 10`, with 21 nodes on eight quiet cores. No checked answer was wrong.

| | Bad seconds at a tenth | Worst search p99, s | At a third |
| --- | --- | --- | --- |
| Before | 3, 3, 3; in earlier runs 4, 3, 3, 3 | 1.8 to 3.0 | 1; 2, 0 |
| Three bad looks before it acts | 2, 2, 4 | 1.6 to 3.1 | 1 |
| **Two,** in two runs | 1, 2, 2; 2, 1, 1 | 0.1 to 1.5 | 1; 1 |

The resignations were logged only 1.2 to 2.1 s after the onset, so the early word of its load may be the larger part of the gain. The two were not timed apart.
Effort is a rough measure: it fell 10 to 60 times, since clients' searches, which carry most of it, were starved too.

**Such a node is still taken for dead,** 45 to 83 times a run by all its peers together, against 76 before. Its work as a follower alone gives it turns of seconds. So the script still fails on that count.

In the simulated day on six nodes a slump costs about what a freeze does, and not always less. The slowest operation of three seeds took 1.3, 0.9 and 0.7 s at a tenth of the speed, 1.2, 1.2 and 3.4 s at a twentieth, and 1.0, 1.0 and 1.9 s
when frozen. So only the detector has a test.

## Taken for dead

A profile of the slow node showed no one costly thing. It spent 64 to 94% of its time on its peers' messages, of which a turn took all that had come, and sent nothing until the turn ended. Turns grew to 1.2, 1.9, 2.9 and 5.8 s.
Each silence then brought it probes and questions about leaders.

`slow_node.py --times 10 10`, or three such spells from the third row on, on eight quiet cores. Each row adds to the one before.

| | Taken for dead | Sound links blamed |
| --- | --- | --- |
| Before | 78 under a profiler; with three spells 4, 47 | 0 in the first |
| After 50 ms of a turn, each link gets 5 ms | 9, by the slow node, which was behind on its peers' pings | 28 |
| After 200 ms, 10 ms | 1 | 8 |
| Clients' input and applying are bounded in time too. A host that has slumped bears 4 s, and a swamped link has 8 s | 34 | 2 |
| 5 ms, and a swamped peer has 4 s with those that it leads nothing for | 3 | 0 |
| It pings after each long turn; two variants of the links' patience | 41, 5 | 17, 6 |
| **A swamped link is blamed only if small probes come back** | 11 | 2 |

**The runs vary more than most steps gain.** What is sure is that the longest turn fell to about 1.3 s. With the script's own two spells of 30 s, the last build had one silence in each of three runs.
The price is new: the host now falls behind on its messages while it shows life, and a sound link is sometimes called broken for some seconds.
