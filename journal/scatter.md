# Capacity before the traffic

## The problem

On 120 machines the search p99 was 1,204 ms when the busy towns changed, and 35 ms when they stayed. A town began on a few hosts, and help came by splitting
and copying, which is work for the hosts that have no time.

## On paper

The map has 1,000 towns of 27,000 to 27 million features. The busiest takes 18% of the traffic, which is 22 hosts' shares of 120, and a fifth of the time it
has under 125,000 features. A host has room for less than two shares. A throwaway program cut the real map, drew 200 rankings of towns, and counted the shards that
20,000 search boxes of each touched.

| Rule | Shards | Shards a search | Busiest shard in hosts' shares: median ranking, 90th percentile |
| --- | --: | --: | --- |
| 125,000 features, as before | 1,550 | 1.02 | 9.2, 21.5 |
| 20,000 everywhere | 9,519 | 1.09 | 3.3, 10.6 |
| 7,000 everywhere | 27,809 | 1.18 | 1.5, 4.5 |
| 2,000 everywhere | 94,747 | 1.38 | 0.5, 1.8 |
| A 32nd of what is in one window around the shard | 21,441 | 1.17 | 1.3, 4.4 |
| A 16th of any place that the shard reaches into | 14,945 | 1.14 | 2.0, 2.8 |
| **A 32nd of any such place** | 22,621 | 1.18 | 1.2, 2.4 |

One size for all wastes its cuts on cities, which are spread anyway. The first rule that followed the data failed where a shard held the edge of a city and a part of a
village. The second looked outwards from several spots of a shard, until the features thinned out. [It lost too](#finding-places).

One Raft group for many scattered cells was not built. It would save idle groups, which cost little: 12 real nodes idled at 0.9% of a core with 53 leaders each, and at 0.8% with 4. It would not
save the searches that cross cells, and those are the cost.

## In the simulator

`varde-scale day` on 120 nodes at 68,000 operations a second, with searches at followers, one seed, and one feature in 400 stored. The figure is the number of operations under way, where about 1,000 means no backlog.

| Shards to a place | Splits and moves for load | After 4 s | After the towns changed |
| --- | --- | --: | --- |
| As before (begun cold) | Off | 52,000 | Growing by 8,000 a second |
| 16 | Off | 850 | Growing by 1,000 a second |
| 32 | Off | 1,300 | Growing by 200 a second |
| 32 | On, at first prices | 10,500 | 37,000 |

The last three rows began with a token in every session and the ceilings raised. The median host was 80% busy, against 57% for coarse shards once they have
settled. Crossing searches, commits on two shards and grants all cost packets, and packets are what these machines pay for. So this buys a bounded tail with CPU, and the best p99 of a second
that we saw, with 16 shards to a place, was 56 ms. On 12 real nodes on a busy machine, one run each, the steady mix gave 3,371 operations a CPU-second against 4,098, and the load took 6.6 s against 5.4.
Three or four nodes cut no finer than before.

## What we got wrong

**A handover is not nearly free.** Each client learns of it by one request that the old leader must pass on, which costs that host more than answering did. 1,800 handovers
of small shards in one second doubled the searches between nodes for several seconds, and saturated 91 hosts. A move's price now includes those detours.

**Relief can be the overload.** The last row above is some 25 splits and 130 orders to move in a second, on a cluster without room. Pieces add crossing work, and the added load orders more moves. The detours' price now grows
as the cluster fills, and a shard is cut for load only if it takes more than the mean host does.

**Ceilings.** A shard that is read less than once a second waited for the log at nearly every read. The ceiling now leads by up to 30 s in a large cluster, and a busy host raises all of its own together.

**The simulator** charged the catalogue's file 400 times over, as if it held features, which made every split look ruinous. The figures above with splits on are from after that was mended.

## On 120 machines

The simulator was too kind. The first real run, with every move allowed, loaded in 159 s and then collapsed, with a median search of 6.9 s. Even at rest each node sent 10 copies and 13 MB a second, to put neighbours apart,
and 15 sound nodes were taken for slow. Coarse shards with searches at followers had been no better: a p99 of 7,799 ms over a run with one change of towns.

So `894e25a` to `117695d` let a file change settings while nodes ran. The floor's p99 was 8.7 to 8.8 ms in all of these, with the median machine at 30 to 32%. They are single runs of 26 to 42 s.

| Change | Long edits | The median machine | Searches a second at followers; grants | Search p99 |
| --- | --- | --: | --- | --- |
| Moves bounded. Any shard's searches spill from a leader that is 2 ms late | Yes | 95% | 28,000; 18,000 | 11.5 s |
| No moves, and no spilling | No | 58% | None | 2.9 s, from 5 to 9 saturated machines |
| Spilling from 20 ms, and hedging from 100 | No | 58% | 100 to 2,000; 70 to 950 | 40 to 110 ms, by second |
| The same, and another ranking of towns | Yes | 65 to 79% | 10,000; 3,500 | 6 s, and then 115 ms after 18 s of handovers |
| Only popular shards spill, from 2 ms late. Hedging from 25 ms | No | 62% | 7,000 to 10,000; 1,900 | 100 to 220 ms at best |
| The same from 10 ms, hedging from 60, and grants renewed after 60 instead of 25 | No | 57% | 1,000 to 3,500; 200 to 500 | 58 to 145 ms at best |
| The same from twice the quickest reply, about 2 ms. **Chosen** | No | 57% | 3,000 to 7,000; 600 to 1,300 | 27 to 65 ms at best |

The last three share their rankings, and "at best" leaves out the one that [defeated the cuts](#finding-places). The first of them also had cold caches.

**Fine shards cost less than we feared, and spilling far more.** The simulator had the median machine at 80%. It was at 58%, as with coarse shards. But a client judged hosts, and so sent every search of a busy host elsewhere, including those
of its 180 quiet shards. Each of those needed its own grant from the same busy leader, which made more hosts look slow. `catalog/routing/popularity.h` now keeps followers to shards with over 100 searches a second, where one grant serves many.
For those, spilling early is better than late.

These made no difference that we could see, for 6 s each: the log's pacing at 0 or 25 ms, Raft's hedge at 30 ms, the client's at 10 ms, popularity from 50 a second, and no unasked grants. The alternation of good and bad seconds is the machines' own: the floor has it too.

**Costs of shards times pins.** With 3,000 workspaces, each of a host's 560 replicas walked and sorted the catalogue's pins: 5% of a core. The host now lists them once for each edition. The catalogue's leader spent about 14% on reports whose only news was a count,
so a heartbeat now carries only a few such. All 3,000 workspaces' records were in the one shard off the map, which lost its leader as they opened, so a large cluster keeps that range cut. We measured these three only by the profile before them, and together with the rest.

## Finding places

In one ranking a single shard took 5,700 searches a second. It held the edge of a city and half a village. Looking outwards began with a window as large as the shard, which already covered the neighbours. We had accepted "one ranking in 100" on paper, and met one in the first three.

A place is now a run of touching cells, each sized to hold about eight keys of the sample. On the map of 200 million:

| Rule | Shards | Time to plan | The top town's busiest shard, in hosts' shares: median, 90th, 99th percentile, worst |
| --- | --: | --: | --- |
| Looking outwards (`117695d`) | 22,532 | 5.9 s | 0.98, 2.1, 5.7, 21.6 |
| Cells of 16 keys | 24,180 | 0.1 s | 0.95, 1.1, 2.2, 5.0 |
| **Cells of 8** | 24,183 | 0.3 s | 0.95, 1.1, 2.2, 2.6 |
| Cells of 8, and halving from 1.3 shares instead of 1.5 | 27,456 | 0.4 s | 0.83, 1.0, 1.9, 2.4 |

It has been tried only on generated towns. [The manual](../docs/reference/scale.md) has the last runs. With it, moves on, and 3,000 long edits, 125 s with two changes of towns had a search p99 of 67 ms and a fix p99 of 135 ms. Minutes later the floor's was 17 ms, and 64 ms at twice the rate, with machines 49% busy where
Varde kept them at 65%. So most of what is left is the machines' own tail at that load, and only less CPU or fewer packets will shorten it. A run of 40 s with fixed towns, in that slow spell and with only 12 s for its workspaces to open, had 639 ms.

## What is not solved

- A slow disk is noticed only after 5 s, and searches stayed slow after the leaders had left. We do not know why.
- Each crash of a leader moves cluster time ahead for good, by up to 30 s in a large cluster. Letting that time run slightly slow while it is ahead would repay it.
- A map that was not loaded by `varde import` or `generate`, or whose cluster has grown since, is not cut in advance.

## One cost, one meter

The planner had four passes and 21 constants, and a rule for each way in which one pass undid another. Now every move must lower one sum (`catalog/placement/cost.cc`), so none can be undone while loads stand still.
Weighing shards in order of key filled an empty host with neighbours, which then had to move again: 384 copies where 180 were needed, and 231 in a shuffled order with somewhat less weight on followers.

The pacer, the snapshots and the shards each measured the loop. They now share `replication/vitals.cc`. Shards used to be blamed for all their host's time, with memories of 1, 4 and 30 s to keep copies from
causing copies. They are now blamed for at most one and a half times what their requests take on other hosts, and the rest stays with the host.
