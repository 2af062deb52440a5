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
village. `catalog/grain.cc` therefore looks outwards from several spots of a shard, until the features thin out. One ranking in 100 still has a shard of 7 shares.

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

## One cost, one meter

The planner had four passes and 21 constants, and a rule for each way in which one pass undid another. Now every move must lower one sum (`catalog/cost.cc`), so none can be undone while loads stand still.
Weighing shards in order of key filled an empty host with neighbours, which then had to move again: 384 copies where 180 were needed, and 231 in a shuffled order with somewhat less weight on followers.

The pacer, the snapshots and the shards each measured the loop. They now share `replica/vitals.cc`. Shards used to be blamed for all their host's time, with memories of 1, 4 and 30 s to keep copies from
causing copies. They are now blamed for at most one and a half times what their requests take on other hosts, and the rest stays with the host.
