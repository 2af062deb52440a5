# Many hosts share a fault

## The problem

With four peers, one neighbour inherited half of a dead node's shards. On rented machines that is no rare event: a slow host gives away its leaders every few seconds, and its neighbours then saturate.

## Options

A team's members stand within a *reach* of each other on the ring. With three zones:

| Reach | Peers | Teams for each host | The largest heir's share, if teams are used evenly |
| --: | --: | --: | --: |
| 3, as before | 4 | 1 | 33% |
| 5 | 8 | 4 | 17% |
| **7** | 10 | 6 | 14% |

The planner does not use teams evenly. These are the largest share of any host in its own test, with 66 nodes and 200 leaders each:

| With a reach of 7 | Largest heir |
| --- | --: |
| No more | 46%: the founders keep their first team |
| A cost for two hosts that share many shards | 26%, since one of them may lead most of those |
| **A cost for a leader and a follower** | Under 20% |

Those shares assume that a shard's two followers win equally often, on a map that has been tidied. Real processes do worse. With 24 nodes and 1,180 shards, killing four nodes in turn from ten seconds after a load,
the largest heir took 45, 37, 42 and 31% on crowded cores, and 22, 36, 27 and 33% on eight cores of their own.

The order among rival candidates ignored the group, so one host won every shard whose logs were equally long. It now differs by group. In three such runs the largest heir then took 19 to 34%, with medians of 22, 27 and 24%.
So the aim of a quarter is only just met, and not in every run.

Naming each shard's heir in advance would also remove the chance of elections. It needs a new message, and was not built.

Clusters of under 18 nodes keep the short reach. There a host's rounds are better shared by few followers, and three nodes have only two heirs anyway.

## What it costs

- **Double failures.** Two nodes that fail together stop some shards if they are peers: 10 pairs in 119 on 120 machines, against 4. Each such pair stops two fifths as many.
- **Copies.** The planner has more moves to choose from, and so finds more that pay. One node that returns among 30 caused 13 copies without the new cost and 15 with it, where the test allowed a tenth of its 100 replicas.
  Dearer copies, no tidying while a node is awaited, and handovers before copies all left it at 10 to 24, or broke another test's limit.
- **An existing map** moves to the wider teams at the pace of tidying, in quiet times.

## A quicker planner

Before weighing a shard, the planner visited all its neighbours on the curve twice, up to 374 of them. That was 89% of its time on 1,000 hosts. Each host now keeps its shards in order, and only the candidates are looked at.
The test that spreads 25,000 shards over 999 nodes took 58 CPU-seconds and now takes 19. On 120 nodes it takes 12 either way.
