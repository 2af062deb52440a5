# The performance page, as it was

These are the runs of 0.1.0, 0.2.0 and an early 0.4.0 (`b364ab59`). [The manual](../docs/reference/performance.md) has today's.

On three cores, Varde carries 19,000 operations a second of the Nordkart mix inside the gates, **5.6 times** as many as tuned PostGIS. The target of 10 is
missed. [benchmarks.md](../docs/internals/benchmarks.md) defines the maps, the mix and the gates.

Figures are from a 32-vCPU AMD EPYC VM, over loopback and with one disk. Its host had other tenants, and the same program's cost varies by a fifth or more
from run to run. Those beside PostGIS are of 0.4.0, and the others of late builds of 0.2.0 unless they say otherwise. No checked answer was wrong.

## Beside PostGIS

3 million lean features on three nodes of one thread. 0.3.0 and 0.4.0 ran in turn, three times each, with PostGIS beside every run. Both were built by `make build`;
`make tuned` is faster. This command makes the same kinds of run with the tuned build, and searches more finely:

```sh
make compare OPTIONS="--only costs gates --server-cpus 0-2 --client-cpus 4-11"
```

| Trials of 120 s, a second | Passed (search and fix p99, ms) | Failed | Highest, to PostGIS's |
| --- | --- | --- | --- |
| 0.4.0 | 16,900 (3.6, 19); **19,000** (4.2, 20) | 21,200 (397, 393) | **5.6**; the target is 10 |
| 0.3.0 | 10,400 (2.9, 16) | 14,500 (447, 533); 18,300 (942, 909) | 3.1, with no trial between that and 4.3 |
| PostGIS | 2,600; 3,000; 3,200; 3,400 twice (4.1, 14 at worst) | 3,500 (9.1, 31) | |

PostGIS's failure, and 0.3.0's at 18,300, were in the run that other tenants disturbed most. On other days PostGIS has passed 4,100, and a tuned 0.3.0 18,600.

| Per CPU-second, in three runs | 0.4.0 | PostGIS beside it | Ratio | 0.3.0's ratio | Target |
| --- | --- | --- | --- | --- | --- |
| Searches alone, binary | 16,099; 13,638; 18,402 | 2,238; 1,898; 2,273 | 7.2; 7.2; 8.1 | 5.5; 5.0; 6.5 | 15, missed |
| Searches alone, GeoJSON | 6,881; 5,829; 7,312 | 1,733; 1,176; 1,674 | 4.0; 5.0; 4.4 | 2.7; 3.1; 4.0 | 7, missed |
| The mix | 9,141; 8,194; 10,249 | 1,990; 1,614; 1,984 | 4.6; 5.1; 5.2 | 3.8; 3.9; 4.4 | 8, missed |
| The mix, GeoJSON, any node, no token | 5,018; 2,506; 3,820 | 1,673; 1,342; 1,550 | 3.0; 1.9; 2.5 | 1.6; 2.3; 2.1 | 5, missed |
| Fixes alone | 4,706; 2,968; 4,913 | 1,232; 907; 1,297 | 3.8; 3.3; 3.8 | 2.1; 2.6; 3.2 | 5, missed |

Each took 5 s, with PostGIS's pool fixed at 8, or 16 for fixes. In the two mixes Varde first opens 880 long edits within 8 s, and PostGIS runs none.

| In the same runs | 0.4.0 | PostGIS | Ratio | Target |
| --- | --- | --- | --- | --- |
| Bulk load to searchable, seconds | 7.7; 8.1; 7.8 | 15.3; 19.6; 15.8 | 2.0; 2.4; 2.0 | 4, missed |
| Disk per replica, MB | 568; 583; 686 | 1,529 | 2.7; 2.6; 2.2 | 2, met |

The gated rate with TLS and accounts (`--tls`), and with four threads (`--node-threads 4`), was last compared for 0.2.0: 3.1 and 2.7 times PostGIS's, where the target is 8.
With four threads, 50,000 a second stayed inside the gates for 38 s with two changes of towns, in one run of `scripts/bench/lanes.py` without PostGIS beside it. Eight have only been simulated.

The mean search's reply has 11.4 KB in the binary encoding, where the target is 14, and 53 KB as GeoJSON.

### Method

- One load generator drives both, with the same map. Each system's three servers have three cores (or twelve), and the CPU time of every
  server process counts. In the gated trials each Varde node is pinned to its own, while PostGIS's servers share theirs.
- The two systems ran at the same time on separate cores and one disk. That slows all of them: a search costs up to a quarter more beside other runs.
- Each version had its own generator, with eight threads. A trial's warm-up was 15 s, and 16 s at 21,200 a second.
- Each run had one trial, at a rate chosen from the results before it. The busy towns change twice in it. For these, PostGIS gets the fastest of five pool sizes.
- Rates per CPU-second come from a closed loop of 32 clients a core, which saturates the servers and is outside the latency gates.
- Varde has three replicas, fsync and serializable transactions, and keeps the mix's long edits open in the gated trials. A fix is two requests.
- PostGIS 3.3 on PostgreSQL 15 has a primary and two standbys with quorum commit, a clustered GiST index and prepared
  statements. Searches run at REPEATABLE READ and skip the exact test well inside the box. A fix is one call of a
  SERIALIZABLE stored procedure. It runs no long edits. See `scripts/bench/postgis.sql` and `postgresql.conf`.
- PostGIS's load time leaves out clustering, and its size leaves out its log. Varde's size includes its log.
- The oracle checks PostGIS's searches only before the first fix, since PostgreSQL gives no commit timestamps.

## An edited map

After 1.6 million fixes in 150 s, a search cost 6, 26 and 32% more than on a fresh map, in three pairs of runs. The target of 5% is missed.
The fixes had split 23 shards into 92, and made replies 16% larger.

## A hot spot

22 one-core nodes with their disks in memory and 12 million features, which the load cut into 2,385 shards. One run of
`varde bench --rate 24000 --seconds 45 --warm-up 0 --hot-city --rank 25 --jump --shift-seconds 15 --edits 0` had a p99 of 3.8 ms for searches and 6.7 for fixes.
Search p99 was 315 ms in the first second, with cold caches and no connections, and at most 6 ms in every other, jumps included.

## Larger than memory

300,000 heavy features, with 512 MB for each server and the busy towns changing every 2 s. The page cache was not limited, so misses did not reach the disk;
`--heavy-cgroups` limits it. Three alternating runs of 7 s.

```sh
make compare OPTIONS="--only heavy --heavy-memory-mb 512 --seconds 7 --server-cpus 0-2 --client-cpus 3-7"
```

| | Varde | PostGIS | Ratio | Target |
| --- | --- | --- | --- | --- |
| The mix, per CPU-second | 2,014 (1,954 to 2,139) | 476 (471 to 510) | 4.2 | 2, met |
| The mix, a second | 5,961 (5,794 to 6,329) | 1,409 (1,388 to 1,514) | 4.2 | |
| Disk per replica, MB | 1,016 | 2,570 | 2.5 | |

0.1.0 did more here: 2,615 to 2,703 per CPU-second in a separate run, without profile tuning.

## Costly neighbours

`scripts/bench/neighbours.py --rate 12000`, once: each of 41 costly requests beside the mix on three cores, with `--memory 512MB`, and four such clusters at a time.

| Aim | Cases that met it | The worst |
| --- | --- | --- |
| Bystanders' p99 inside the gates | 11 of 41 | `most-accounts` 17 s, `write-on-most-shards` 4 s, `review-of-a-costly-read` 0.5 s. In the rest, search p99 was at most 60 ms |
| Nobody waits over 100 ms | 19 of 41 | The same three: 41 s, 5 s and 1 s. In the rest, at most 0.6 s |
| No operation fails | 40 of 41 | `most-accounts` |
| No node is taken for dead | All | |
| Memory within 1.25 times the budget | All | 570 MB |

`most-accounts` alone uses TLS, so its rate was above the limit of the gates. Its generator also opened a new connection after each hedged search, which it no longer does.

## Other routes

`scripts/bench/routes.py`, without profile tuning: what one client waits for GeoJSON from three nodes, as the median of three (the map is exported once).
N is the number of features in the job. Other clusters were loading maps onto the same disk during the first column.

| ms | Map of 300,000, N = 3,000 | Map of 3,000,000, N = 3,000 | Map of 3,000,000, N = 30,000 |
| --- | --: | --: | --: |
| Get by id | 0.4 | 0.4 | 0.4 |
| First 10 features of the map | 24 | 1.7 | 3.3 |
| Describe the collection | 0.8 | 0.8 | 0.7 |
| The collection's schema, after a load or edits | 91 | 120 | 153 |
| The collection's schema, again | 1.2 | 1.7 | 1.5 |
| The cluster's status | 0.5 | 0.6 | 0.5 |
| Search N features in pages of 100 | 23 | 21 | 286 |
| ... in pages of 10,000 | 5.0 | 4.5 | 64 |
| ... with a filter | 3.6 | 3.7 | 22 |
| ... with one property | 12 | 10 | 92 |
| ... in another CRS | 36 | 23 | 226 |
| Pin a snapshot | 12 | 2.5 | 2.6 |
| Update N features | 88 | 42 | 344 |
| Search them at the pin | 5.7 | 5.2 | 80 |
| Their changes, in pages of 100 | 68 | 33 | 275 |
| Their net changes | 17 | 16 | 319 |
| Open a workspace | 18 | 3.8 | 2.8 |
| Search N features in it, in pages of 100 | 587 | 97 | 808 |
| Update them in it | 161 | 47 | 401 |
| Search them again | 37 | 9.1 | 124 |
| Get by id in it | 27 | 2.3 | 1.9 |
| List its dependencies | 17 | 0.9 | 1.7 |
| List N/2 clashes, in pages of 100 | 75 | 48 | 364 |
| Rebase over them | 87 | 33 | 328 |
| Commit it | 45 | 6.5 | 41 |
| Export N features | 40 | 31 | 111 |
| Export the map | 694 | 6,951 | 6,406 |

## From Python

`scripts/bench/frames.py` times a search from the call to a GeoDataFrame, beside `geopandas.read_postgis` on a table with a column for each property.
These are medians from one run, with a million features and Shapely 1.8. Nearly all of the time is Python's.

| Features | Varde, ms | PostGIS, ms |
| --: | --: | --: |
| 11 | 3.5 | 5.9 |
| 108 | 8.9 | 11.7 |
| 1,100 | 36 | 38 |
| 10,500 | 316 | 316 |

## Measured only up to 0.1.0

These have not been run again.

### One busy feature

A feature takes one commit at a time. With five nodes on a shared machine, 100 clients sent `PATCH` to one feature for 10 s, three times. None failed.

| Feature | Commits a second | Slowest answer |
| --- | --- | --- |
| A house | 720 to 800 | 0.23 s |
| A river over 40 shards | 106 to 134 | 1.7 s |

### Thirty minutes

`scripts/bench/national.py --nodes 3 --features 3M --rates 10000 --connections 300 --threads 1 --seconds 1800`, once, without
profile tuning. The three nodes had four cores of an eight-core VM and used 1.7. Merges, splits and clean-up ran throughout.

| ms | Count | p50 | p99 | p99.9 | Slowest |
| --- | --: | --: | --: | --: | --: |
| Search | 15,746,671 | 0.3 | 2.6 | 20 | 573 |
| Fix | 2,117,545 | 3.2 | 12 | 40 | 614 |

Every gate was passed, and nothing failed. 220 long edits landed. 50 of the 1,800 single seconds were outside the latency gates.

### A node dies

Six nodes on six cores with 3 million features, one run each, beside another benchmark on a 32-vCPU machine.
The highest rate inside the gates was 22,500 operations a second. No operation failed, and no checked answer was wrong.

`scripts/bench/node_failure.py --gated-rate 22500 --faults kill` runs at 70% of that and kills a node. In this run, of 120 s, it was restarted 20 s later:

| Second, from the kill | -1 | 0 | 1 | 2 | 5 | 20, the restart | 21 | The whole run |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Search p99, ms | 1.3 | 23.8 | 1.5 | 1.4 | 1.2 | 6.0 | 1.7 | 1.4 |
| Fix p99, ms | 7.1 | 32.0 | 10.6 | 10.0 | 10.0 | 19.2 | 9.0 | 8.8 |

Only the second of the kill was outside the gates.

`scripts/bench/leader_death.py --rate 22500` strikes a node every four seconds at the full rate, and at once writes to
every shard. The table has the slowest of those writes, as median and p99 over the faults. These runs are of an
earlier build, and of a script whose own threads took about 0.2 s, as the last column shows. A frozen node's shards now take writes
after 0.95 s as the median, and 1.10 s at worst, in 12 faults at 12,000 operations a second on a busy machine.

| Fault | Shards that the node led | Other shards | With no fault |
| --- | --- | --- | --- |
| Killed, 50 times | 0.20 and 0.33 s | 0.21 and 0.33 s | 0.21 and 0.33 s |
| Frozen, 30 times (`--freeze`) | 1.24 and 1.29 s | 0.22 and 1.25 s | 0.23 and 0.39 s |

Other shards can notice a frozen node, probably when a commit that spans both waits for its vote. Faults this frequent
also cost the mix its gates: its search p99 was 65 ms under the kills, and 1.1 s under the freezes.

### Long edits

`scripts/bench/long_edits.py`. All traffic is in one town, three replicas run on one 32-vCPU machine, and no checked answer was wrong.

**Open workspaces,** under 5,000 fixes and 20,000 inserts a second: each phase with workspaces is compared with the
mean of those before and after it. Two runs on twelve nodes and a quiet machine, with a recent window of 10 s. The p99 is
the median of a phase's five seconds.

| Open | Commits per CPU-second | Fix p99, ms | Failed |
| --- | --- | --- | --- |
| None | 3,600 to 3,769 | 5.9 to 7.4 | 0 |
| One city-wide workspace | -5.8% and -4.6% | 9.3 and 8.8 | 0 |
| 3,000 workspaces | -9.5% and -7.0% | 8.4 and 9.2 | 0 |

The offered rate was kept and no fix was refused, but the target of under 5% is missed: p99 rises by about 2 ms, or a third. With 3,000 workspaces, passes over
every workspace's layers are a large part of it. For a single one the cause is not established.

**City-wide edits,** one after another in that traffic (`--features 500k`, nine nodes, a shared machine). Each reads all the town's
roads and rewrites 100. The town grows from about 100,000 features to 700,000 in a run, and then a new cluster takes over.

| The edit reads | Result | Fix p99 of the runs |
| --- | --- | --- |
| What no fix changes | 102 of 102 committed first time | 16 to 1,262 ms |
| What fixes change all the time | 101 of 101 landed, after two rebases at most | 14 to 991 ms |

No operation failed. The tails include other work on the machine, the town's first splits, and holds, which
stop a large share of this town's fixes. In one further run, begun at full rate on an unsplit town, the cluster fell seconds behind and no edit reached its commit.

**Large commits** of edits that read the whole town, under 6,250 operations a second of the mix. The slowest operations are
those begun in a commit's second or the next, including fixes of the very roads that it rewrites.

| Features | Commits | Longest commit | Slowest search | Slowest fix | Memory of a node |
| --: | --: | --: | --: | --: | --: |
| 10,000 | 8 | 42 ms | 20 ms | 19 ms | 285 MB |
| 100,000 | 4 | 145 ms | 30 ms | 44 ms | 312 MB |
| 1,000,000 | 2 | 532 ms | 112 ms | 137 ms | 586 MB |

The first two rows and the memory are from ten nodes on a quiet machine, and the rest from nine on a shared one.
A million features miss the target of 100 ms: the town's shards split soon afterwards, and each split stops its hosts for 20 to 50 ms.
While a town first becomes busy, operations wait up to 270 ms without any long edit.

## Limits

- The gates hold up to about 55% of the closed-loop peak. Smaller batches make an operation dearer there, and the loops are then busy most of the time.
- PostGIS has no thirty-minute run to compare with.
