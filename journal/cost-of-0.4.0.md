# What 0.4.0 costs, and what a fault costs it

All runs were on an idle 32-core AMD EPYC virtual machine, with a plain `make build`. Each had a fresh seed. No operation failed and no checked answer was wrong in any run in the tables.

## Against 0.3.0

0.3.0 (`643fffd1`) and 0.4.0 at `221d2a45` ran in turn, three times each. In each run these three jobs ran at once, on separate cores and one disk:

```sh
scripts/bench/ops_per_cpu.py --server-cpus 0-2 --client-cpus 4-7

U="--url http://127.0.0.1:7600"; C="taskset -c 18-23 varde"
taskset -c 8-16 varde cluster up --dir n --nodes 9 --base-port 7600 --shard-features 2000
$C generate $U --features 1200k --threads 8; sleep 4
$C bench $U --cluster-dir n --threads 5 --warm-up 3 --seconds 12 --rate 10000
$C bench $U --cluster-dir n --threads 5 --warm-up 3 --seconds 12 --clients 192 --edits 880

# Six times, each on a new cluster, with CORES 24-26 and 28-31 in turn.
taskset -c 24-26 varde cluster up --dir i --base-port 7700
time taskset -c $CORES varde import --url http://127.0.0.1:7700 --collection roads roads.geojsonl
```

| The mix | | Operations per CPU-second | Search p99, ms | Fix p99, ms | Fix attempts that met a conflict |
| --- | --- | --- | --- | --- | --- |
| Three nodes, closed loop | 0.3.0 | 8,191; 9,339; 9,183 | 9.0; 8.3; 8.2 | 30.5; 28.7; 28.9 | 13; 21; 25 |
| | 0.4.0 | 8,524; 8,283; 9,193 | 9.2; 10.4; 8.2 | 29.7; 31.7; 28.4 | 44; 189; 46 |
| Nine nodes, 10,000 a second | 0.3.0 | 2,982; 3,055; 3,173 | 2.5; 2.4; 2.1 | 6.3; 6.1; 5.3 | 1; 3; 2 |
| | 0.4.0 | 2,965; 3,120; 3,074 | 2.4; 2.4; 2.3 | 6.6; 7.9; 6.6 | 1; 16; 0 |
| Nine nodes, closed loop | 0.3.0 | 4,898; 5,627; 5,815 | 13.3; 11.4; 11.7 | 33.3; 29.7; 30.2 | 65; 84; 94 |
| | 0.4.0 | 5,502; 5,673; 5,177 | 12.2; 12.0; 13.3 | 31.0; 31.0; 37.4 | 137; 79; 553 |

The medians per CPU-second differ by -7%, +1% and -2%. Each lies inside the range of 0.3.0, so no difference is shown, though three runs cannot rule out a loss of 7%.
The nine nodes had 1,076 to 1,198 shards. Leaders no longer confirm each shard, but the version as a whole shows no gain there. That change was not timed by itself.
Two figures were worse in every run: conflicts on three nodes, and the fix p99 at 10,000 a second. We did not look for the causes.

The import is of 500,000 roads as GeoJSON lines, with eight vertices, five fields and no ids.

| The client | | Seconds | Median |
| --- | --- | --- | --- |
| Shares the nodes' three cores | 0.3.0 | 2.09, 2.24, 2.25; 1.76, 1.70, 1.95; 1.82, 1.71, 1.94 | 1.94 |
| | 0.4.0 | 2.12, 2.30, 2.27; 2.13, 1.89, 2.43; 2.02, 1.96, 2.40 | 2.13 |
| Has four of its own | 0.3.0 | 1.96, 1.75, 2.02; 2.22, 1.76, 2.13; 2.11, 1.88, 1.90 | 1.96 |
| | 0.4.0 | 2.51, 2.40, 2.35; 2.49, 1.97, 2.33; 2.40, 2.26, 2.20 | 2.35 |

It takes 10% and 20% longer. Only the second median is outside the range of 0.3.0. [A loaded machine](import-ids-from-content.md) gave 31%.

## Faults on 18 nodes

The aim: no failed operation and at most 2 s outside the gates, for a node's fault or a rolling restart at 70% of the gated rate, and for a zone's loss, rebuilding and return at half of it.
**The node's faults and the restart met it. The zone missed it in two runs of three.**

Only 0.4.0 ran, at `c701e073`: 18 one-thread nodes in three zones on 18 cores, with 3 million features in 745 to 749 shards. Each of three runs had a new cluster.
No script of ours does all these faults on many nodes, so a throwaway one on `scripts/bench/servers.py` did the following:

```sh
taskset -c 0-17 varde cluster up --dir c --base-port 7500 --nodes 18 --threads 1 --memory 2048MB --zones 3 --repair-after 5s
U="--url http://127.0.0.1:7500"; C="taskset -c 20-31 varde"
$C generate $U --features 3M --threads 24
B="$C bench $U --cluster-dir c --threads 10 --shift-seconds 3600 --json r.json"
$B --find-highest-rate --rate 36000 --seconds 7 --warm-up 6  # Once, on a cluster of its own.
$B --rate 23625 --seconds 3600 --warm-up 7                   # Interrupted after the first five phases.
$B --rate 16875 --seconds 3600 --warm-up 7                   # And after the last three.
```

The search missed a gate at 36,000 a second, and then passed at 18,000, 27,000, 31,500 and 33,750. We took the last as the gated rate.
**The true rate may well be higher, which would make these runs too easy:** the only trial that missed was the first, just after the load, and no higher one was tried.

A second is outside the gates if its own p99 is above 10 ms for searches or 25 ms for fixes. The phases followed each other in this order.

| Rate | Phase | Seconds watched | Seconds outside | Which, from 0 | Worst search p99, ms | Worst fix p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 23,625 | Undisturbed | 8 | 0; 0; 0 | | 3; 4; 3 | 9; 9; 9 |
| | A node frozen for 3 s (`SIGSTOP`) | 9 | 1; 1; 2 | 0; 0; 0, 1 | 713; 754; 819 | 672; 803; 942 |
| | Another killed (`SIGKILL`) and rebuilt | 12 | 0; 0; 1 | none; none; 0 | 6; 5; 114 | 11; 13; 143 |
| | Its return (`varde cluster start`) | 8 | 0; 0; 0 | | 3; 3; 3 | 11; 9; 10 |
| | All restarted (`varde cluster restart`) | 22; 21; 21 | 2; 0; 0 | 19, 20; none; none | 93; 5; 5 | 145; 13; 20 |
| 16,875 | Undisturbed | 5 | 0; 0; 0 | | 2; 2; 2 | 6; 5; 11 |
| | A zone of six killed and rebuilt | 22 | 2; **3**; **4** | 0, 4; 0, 5, 6; 0, 5, 6, 17 | 172; 172; 174 | 184; 172; 213 |
| | Its return | 16 | 0; 0; 0 | | 3; 3; 5 | 14; 14; 15 |

There were 6.5 million operations, and 130,482 answers were checked. Each rebuilding and each return was complete within its phase: the dead held no replica, and then as many as before.
The zone's loss costs one second. Most of the others fall at the end of the 5 s of grace, which suggests that rebuilding starts too fast. All nodes share one disk, which may add to that.

## Not measured

- A cut-off node, separate machines, and 0.3.0 under the same faults.
- A fault while other towns become the busy ones. Shifts were off, so that a slow second is the fault's. For that reason, and its short trials, 33,750 is no figure of capacity.
- Large shards, and the default grace of 20 s. These shards have about 4,000 features and are copied quickly.
- Faults aimed at the catalogue's leader. The victims were always node 5, node 2, and every third node.
