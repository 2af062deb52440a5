# Spreading a busy town over the whole cluster

## The problem

With 0.5.0, three times the day saturates up to 65 of 450 machines while the median one is a third idle ([the table](where-the-time-goes.md)).
The busiest town takes 18% of the traffic, and had about 30 shards on about 40 hosts in a cluster of any size. Moving or splitting takes 8 s, and a p99 over two minutes forgives 1.2.
So the copies must exist before the town is busy, and each search must find one that has room.

## What is settled

Four other designs lean on these, so they were decided first.

| Question | Decision | Why |
| --- | --- | --- |
| What is a grant? | Still one record for each shard: a time, a log index, keys and unsettled parts | One bare time for a host would be wrong after a split. `Follower` stays the one place that checks a search against a grant, also for readers without a vote and for [other threads](any-thread-searches.md) |
| How do grants travel? | One message for each pair of hosts, every 50 ms, for the shards that are in use | Asking shard by shard [collapsed a cluster](scatter.md#on-120-machines) |
| Who chooses the replica? | The caller, by the load that each host states | A leader that passes a search on still carries its answer |
| What says that a host is short of time? | `Vitals::load`, which counts the whole processor and what its host takes | Pacing, repair and routing then agree. A peer's view of a host's health should be added there |
| Where do the reads of fixes go? | To the leader | An older read is more often refused |
| Sharing rounds, or spreading replicas? | The ring's four peers stay. Teams are kept apart along it | In the model 22 peers take the busiest host from 71 to 67%, for 28% more messages |

## The layout

An independent tester (a model) wrote a program that counts each host's work in the first second after a change of towns, with Varde's own map, traffic, cutter and planner. It has no queues, so it is optimistic.
We ran it for 30 rankings of towns, at each size's share of the load. Each pair is the median ranking and the worst tenth. Rows with † are the tester's own, of 40 rankings.

| Hosts | Layout | Busiest host, % | ... if searches go by stated load | Messages for 100 operations |
| --: | --- | --- | --- | --: |
| 48 | As it was | 76, 84 | 72, 82 | 58 |
| | Apart | 73, 79 | 70, 77 | 67 |
| 72 | As it was | 82, 95 | 79, 90 | 60 |
| | **Apart** | 75, 81 | 72, 80 | 68 |
| 120 | As it was † | 90, 107 | | 61 |
| | **Apart** † | 78, 85 | | 72 |
| | Apart, but still drawn to adjoining shards | 80, 92 | 77, 86 | 67 |
| | Apart, 48 shards to a place | 78, 103 | 75, 94 | 74 |
| 450 | As it was † | 149, 204 | | 61 |
| | Apart | 95, 124 | 88, 115 | 70 |
| | **Apart, 56 shards to a place** | 82, 118 | 77, 107 | 77 |
| | The same, down to 1,000 features | 83, 105 | 79, 94 | 86 |
| | 90 to a place, down to 1,000 | 83, 98 | 78, 94 | 94 |

Teams are kept apart from 64 hosts, and a place gets one shard for each eight hosts, between 32 and 128. Shards still keep 2,000 features: halving that helps only villages, and every search of a small town pays for it.
Readers without a vote should help villages without that price. [They do](readers.md).

It costs more moves when a node joins: 409 copies for one among 120, where the test had allowed 300. With a weight of 11 in place of 16 it was still 367, and towns spread less.

An existing map is recut by the cutter, as before. Its teams part under load too, since a shard that shares its hosts with its neighbours counts as huddled. That has been tried only in the planner's tests.

## The question for 450 machines

**Does that layout by itself carry three times the day? Which packets and which code take the rest of a machine?**
One machine cannot hold 450 busy nodes, and up to 256 hosts the cuts do not change, so no much smaller cluster answers it.

**It removes most of the saturation, and misses the gates** ([the table](where-the-time-goes.md#finer-cuts-and-teams-kept-apart)). What we had not expected:

- **A request costs little at the margin.** Machines with 500 requests a second were 57% busy, and those with 1,100 were 70%. Faster machines get more, which flatters that slope.
- **Peers take as many packets as clients do.** Two servers, by `ss`, had 1,190 and 1,400 a second with peers, beside 2,150 and 990 with clients. A third of those with peers were bare acknowledgements. By our count most of the rest are searches that cross shards.
- **Varde's profile is flat.** No function of ours had over 0.25% of an ordinary machine. On the catalogue's leader, look-ups of shards took about 10%, and our new test for huddled shards 2.5%. It now looks half as far.
- **Followers hardly helped.** A generator's thread sees a shard of 100 searches a second every other second, and learned of its followers only for 3 s at a time. A tablet would do worse.
- **One starved generator decides every p99.** `fleet.py` now holds an audition.

## Stated loads

So a host now states its load in each reply, every route lists the followers, and a caller moves searches of any shard by the difference.

We did not build the toll that the tester proposed, which a host raises for as long as it is over half busy. In a cluster that is 57% busy throughout, every toll would grow without end, and a caller would compare tolls of different ages.
A share that is proportional to the difference has no memory, and needs one reply. Its price is that a hot leader stays some points above its followers.

Grants had three ways to be renewed: by a follower's request for each shard, by a leader's message for each popular shard, and beside pings for borders. The first two are now one round for each host.

## The second question for 450 machines

**With stated loads, fair shares, the catalogue's quicker openings and no starved generator, is three times the day inside the gates? If not, at what load is it, and what breaks first?**
Whether loads that are heard late make searches swing between replicas shows only with hundreds of callers and machines that really run short of time.

**The visit could not say** ([the table](where-the-time-goes.md#with-stated-loads-fair-shares-and-the-new-block-cache)). The machines' hosts took two to five times as much as before, and even the floor collapsed.

So we ran one seed with routing by load, and without it (`kHarmlessLoad` at 100). With it, the mean search at the median node took 24 ms against 32, and 17% fewer requests were sent again. An operation cost 1.5% more, and twice as many failed.
That is one pair, in which the first had an older map and a dead node, so it shows no more than that the rule does not swing or collapse. **Its gain is not established.** With the median machine 82% busy, there was little room to send searches to.
We kept it, since it acts only on a leader that is over 60% busy and busier than its followers.

What went wrong:

- **The audition did not help.** A host that takes nothing from a generator in one minute takes half in the next, and 26 generators had less to spare than 50. Generators should instead take over each other's load, or each should be judged by itself.
- **Our first attempt at the pair was void.** We tried to patch a header's name in the program, and the compiler had left no such string.
- **We raised the load from rest each time,** so every run measures its own start too.

## What stands in the way

This was written before [the day on 120 machines](the-day-on-120.md), which corrects the first item.

1. **Packets.** A host exchanges about 1,200 to 1,800 a second with peers, at least as many as the floor does with its clients, and the finer layout adds to them. Readers that hold a run of adjoining shards would spread a town *and* answer across its borders, which finer cuts cannot. Try them with 32 shards to a place before cutting finer still.
2. **Villages,** which had 42 hosts. They now have [standing readers](readers.md), but their fixes still go to a few leaders.
3. **Relief by copies,** which falls on machines that are already short of time.
4. The Python client learns no loads and sends nothing to followers. Searches without a token still ask for grants shard by shard.

## The third question for 450 machines

**With standing readers, ten peers, hosts that hand over by themselves and a calm planner, is three times the day inside the gates? What do the readers gain when a village becomes the busiest town?**
Villages get readers only from about 200 hosts, and [120 machines](the-day-on-120.md) showed that the simulator's prices put the cost in the wrong place.

**With cities it nearly is, and with a village it is far from it** ([the table](where-the-time-goes.md#three-days-on-450-with-readers-and-ten-peers)). Readers spread a village's searches, but its fixes stay on a few leaders, and their overload reaches every machine.
A village's fixes need only those few hosts, so the next trial belongs on one machine: 4,300 fixes a second on 40,000 features, with slowed nodes. It should also show why shards split and move under that load, and whether that helps.
