# The limits, checked on the last commit

An independent study (by a model) had written ten scripts, each of which takes 21 slowed nodes, or 12, to one limit. We ran each on `783d1f08`, or its stricter copy in `scripts/bench` where that fits on eight cores.
Every run had eight cores of an AMD EPYC to itself, and its data in memory. The other cores were busy, and share caches with those eight. A *bad second* has a failure, a search p99 over 100 ms or a fix p99 over 250.
Each figure is one run. **No checked answer was wrong, and every large write was whole.**

## The scripts

| Case | Target | Measured | Verdict |
| --- | --- | --- | --- |
| A frozen node | No heir gets over 30% of its leaders | At most 22%, and 2 bad seconds for each of three nodes | Holds |
| 12 nodes become 24 | 2 bad seconds | 0 | Holds |
| 1,470 tablets sync in 30 s | 2 bad seconds; p99 of 3 s | 0; 0.1 s | Holds |
| `slow_node.py`, at a third and a tenth of the speed | 3 bad seconds | 1, 1, 1 at a third; 3, 2, 1 at a tenth | Holds |
| | Nobody is taken for dead | Once in each run | **Missed** |
| `morning_sync.py`, an empty sync | 2 ms | 3.3, 2.9, 2.8, 3.0 | **Missed** |
| ... an empty poll | No more than a search | 2.4 to 3.9; 2.7 to 2.5; 1.8 to 2.7; 2.0 to 3.5 | Missed once in four |
| ... three times the peak asks | 90% of it | 34% by the script as it was. 108, 109, 96% once [its fault](morning-sync.md#a-new-leader-lacks-the-sums) was mended | Holds by the mended script |
| | 2 bad seconds of 30 | 6; then 0, 4, 16 | **Missed** |
| `far_zones.py`, p99 at 30 ms | A routed search 10 ms, and its fix 85 | 6; 40 | Holds |
| | A plain search 40, and a street's commit 145 | 66; 176 | **Missed** |
| `disaster.py` | The area's searches are good within 5 s | 25; not within 45 | **Missed** |
| | Its fix p99 is 1 s | 12.3, 13.0 | **Missed** |
| | 2 bad seconds elsewhere | 13, 20 | **Missed** |
| | 0.2 conflicts a fix; good within 2 s of the end; nobody taken for dead | 0.05, 0.06; at once; nobody | Holds |
| A village takes 18% of the day, on nodes that are 85% busy | 2 bad seconds of 25 there | 16, 25; 17, 20 | **Missed** |
| Followers of the feed, of districts | 2 bad seconds; p99 of 1 s | 0; 0.2 s with 1,500 followers | Holds |
| ... 1, 4 and 16 of the whole map | The same | 6, 1, 10 of 12; 1.2, 1.0, 3.1 s | **Missed** |
| A commit of the hot city | 0.6 packets between nodes | 2.2 alone, and 1.3 beside the mix | **Missed** |
| 4 and 16 writers of 5,000 features at a time | 2 bad seconds of 15 | 3, 14 | **Missed** |
| Eight landings of 100,000 roads within 10 s | 2 bad seconds | 25. All landed, the slowest in 22 s | **Missed** |

## Overload, and one core for each node

`overload.py --features 300k --seconds 20`, with three nodes. The aim is 90% of the lasting peak, and the gates again within 2 s.

| Three times the peak of | Of the lasting peak | In the gates after, s |
| --- | --: | --: |
| Searches | 89.8% | 0.3 |
| Writes to one shard | 87% | 0.3 |
| Writes to two shards | 73% | 2.3 |
| Writes with client-chosen ids | 89.6% | 0.3 |
| Writes to 20 features | 88% | 5.3 |
| The same, from clients that reconnect after 2 s | 81% | 2.3 |

So all six miss the first aim, and three the second. None got a 503 or 504. At twice the peak of the mix, for 10 s, four kinds of client completed 92 to 103%.
A crowd that asked any node had sound nodes taken for dead twice, and after a crowd the gates held again only in 6 s.

| One core for each node, not slowed | Measured |
| --- | --- |
| `elastic.py resize --nodes 3 --rate 10000 --features 2M`: three become six | Even in 17 s, and nothing failed. The worst second had p99s of 59 and 63 ms, and before the change 92 and 101. Shrinking took 44 s, with 154 and 113 at worst. That outlasted the load, so the script failed to print its last phase |
| Six landings of 100,000 roads on six nodes, beside 20,000 operations a second | 31 bad seconds in one run, and 1 in the next. All landed within 1.1 s |

In the run with 31, most came 8 s or more after the last landing. Its generator was 2.7 s late and the nodes' loops under half busy, while a full test run had the rest of the machine. We did not find the cause.

## What stands in the way

| Miss | Obstacle | What shows it |
| --- | --- | --- |
| Overload | Receiving and refusing the excess is work that no policy saves | A refusal costs [a quarter of a search](overload.md). Two-shard writes lose more than that explains, and were not traced |
| The slow node | While it still leads, one turn can pass a second, and its followers then rightly replace it | Turns of 1.3 s were logged just as it resigned 56 shards ([slow-hosts.md](slow-hosts.md#taken-for-dead)) |
| An empty sync | It asks 8 to 23 shards, each by way of a follower | [Half of its time](morning-sync.md) is the kernel's, waking idle nodes |
| The day beside the syncs | The two together leave no node idle, and leaders then move, which drops their sums | The median node is over 90% busy. In two runs, two shards held up 80% and 67% of the slow syncs that were logged |
| Far zones | A hedge overtakes a read that goes through the third zone, and then needs a confirmation. A street's commit has a fifth round trip at p99 | [far-zones.md](far-zones.md#the-second-round-trip-of-a-plain-search). The commit's median, 126 ms, is four |
| The disaster | The area is on few hosts until it is cut and spread, and the backlog must then be worked off | For 10 s the median node is 21 to 33% busy and the busiest 100%. From 28 s, p99 is 30 ms. The second run was not traced |
| The village | Its shards are too small to cut, and below 64 hosts get no [standing readers](villages.md). The other hosts have little room | No new shard, and one or two moves of hot ones. Up to 21 hosts are over 90% busy |
| The whole map's feed | Each poll covers 1,033 shards. Its cost was not profiled | 16 followers take the median node from 57 to 92% |
| The hot city's packets | A commit needs a message to a follower and one back, and at 200 a second on a node few share them | 1.9 syncs a commit alone, and 0.8 beside the mix |
| Large writes and landings | Probably that admission paces requests, but not what each replica then does for one | 20 or 21 nodes are over 90% busy until 20 s after the last landing began. With 16 writers the median node is at 92% |

## A refusal that lasted ten seconds

One test run had a bulk write refused for 10 s, since its node was "writing as fast as its disk allows". We suspected that a checkpoint could end with the memory full and nothing to start the next. A test of that passed:
each checkpoint ends with a review. By reading, one way remains beside a stalled disk. Up to four routine checkpoints run at the lowest priority, behind merges, and keep their places and their memory when it becomes short.
On a crowded machine those threads get very little time. We have not reproduced that, and changed nothing.
