# Beside PostGIS, by version

[The manual](../docs/reference/performance.md) has the figures of 0.6.0. 0.4.0 passed the gates at 23,800 a second in one trial, where PostGIS passed at 3,500, and did 6.4 times as much of the mix per CPU-second.

## Running the rows side by side lost the gated table, twice

To fit the table into an hour, "Time the rows of the comparison side by side" ran up to five clusters at once on separate cores. **Do not do that again: they share a disk.**

The first attempt had tuned builds of 0.3.0 and `def6f6ce` in turn. In four runs of six the VM waited 1,250 to 2,950 processor-seconds for its host, and every trial failed, even PostGIS's at 1,000 a second.
My search lowered the rate after each failure, so the last run was quiet but tried only 5,800. Only the first run says anything:

| Passed for 120 s | A second | Search and fix p99, ms | Per CPU-second: binary; GeoJSON; the mix; plain; fixes |
| --- | --: | --- | --- |
| 0.3.0 | 11,300 | 2.0, 11 | 16,585; 4,597; 5,124; 3,066; 4,141 |
| PostGIS | 3,000 | 4.2, 10 | 2,043; 1,567; 1,452; 1,433; 1,279 |
| `def6f6ce`, four threads | 39,500 | 3.4, 13 | |

`compare.py` now says when the host took a trial's time. The second attempt (`7fa1e3f5`) had a quiet host in five runs of six, and is [below](#the-figures-of-7fa1e3f5). All twelve trials of 120 s that ran beside the loading of maps failed,
and five of the other six passed. PostGIS's fixes took up to 9 s there while its searches took 4 ms, so I blame the disk, but I recorded no times of syncs. In Varde's failures the searches fell behind too, and the generator
started operations seconds late. It has at most 8,192 under way, which 4 s of stalled fixes fill. Whether that is the whole cause is **not established**. Nor is the mix's 2,208 per CPU-second in one of those runs.

The tuned build's training passes through the commit path 9,000 times, and the compiler's threshold for hot code came out at 27,000. More fixes in training raised the threshold too. "Count the commit path as hot in the tuned build"
sets it outright, but fails to configure without `-fuse-ld=lld` among the linker's flags, and was never timed.

`history.py --features 30M --pins 3000 --loops 5` reached 301 million pinned versions on a busy machine, and my time limit ended it before the snapshots' searches and the clean-up. A live search cost 1.63 yardsticks against 1.28 before,
which is 27% more. **The files took 44 GB, where an earlier version held 502 million in 41 GB** and cost 14% more. The cause is not known.

## 0.3.0, in the same runs as [an early 0.4.0](past-performance.md)

The runs were driven by a throwaway script on `compare.py`, in the commit "Time two versions beside PostGIS, a trial at a time". There was no time for tuned builds.

| Per CPU-second | 0.3.0 | PostGIS beside it |
| --- | --- | --- |
| Searches alone, binary | 10,843; 11,562; 14,968 | 1,977; 2,305; 2,293 |
| Searches alone, GeoJSON | 3,682; 5,272; 6,779 | 1,343; 1,718; 1,710 |
| The mix | 5,665; 7,363; 8,626 | 1,502; 1,908; 1,965 |
| The mix, GeoJSON, any node, no token | 2,241; 3,255; 3,369 | 1,425; 1,426; 1,637 |
| Fixes alone | 2,642; 3,382; 3,767 | 1,287; 1,277; 1,192 |

One measure showed no clear gain. The closed loop of 6 s before each gated trial, without long edits, gave 10,854, 8,759 and 9,374 for 0.3.0, and 9,700, 9,825 and 10,874 for 0.4.0.

## 0.2.0

3 million lean features, built by `make tuned`. Each row is one run.

```sh
make compare OPTIONS="--only gates --server-cpus 0-2 --client-cpus 3-7 --memory-mb 2048 --trials 4 --trial-seconds 10"
```

| Highest rate inside the gates, a second | Varde | Its search and fix p99, ms | PostGIS | Its p99 | Ratio | Target |
| --- | --: | --- | --: | --- | --: | --- |
| Three nodes of one thread | 17,900 | 3.6 and 19 | 4,100 | 6.3 and 20 | 4.4 | 8, missed |
| The same, with an earlier build | 18,400 | 2.6 and 14 | 3,800 | 4.9 and 13 | 4.8 | |
| With TLS and accounts (`--tls`) | 11,300 | 2.8 and 14 | 3,600 | 7.3 and 17 | 3.1 | 7, missed |
| Three nodes of four threads (`--node-threads 4`) | 37,200 | 3.8 and 13 | 13,600 | 4.2 and 11 | 2.7 | 8, missed |

With TLS at 12,200 and 13,200, and with four threads at 42,600, short trials kept the latency gates but missed another. It was not recorded which, but
on a busy machine two such trials of six had an answer more than 250 ms stale, and at worst 377 ms.
In the first row, 9 of Varde's 120 single seconds were outside the latency gates, and 19 of PostGIS's.

| In the same runs | Varde | PostGIS | Ratio | Target |
| --- | --: | --: | --: | --- |
| Searches and fixes at saturation, per CPU-second | 11,487 | 2,305 | 5.0 | 8, missed |
| ... with TLS | 9,025 | 1,995 | 4.5 | |
| ... with four threads | 9,699 | 2,205 | 4.4 | |
| The mix at the gated rate, per CPU-second | 8,056 | 1,731 | 4.7 | |
| Bulk load to searchable, seconds | 7.4 | 27.5 | 3.7 | 4, missed |
| ... in three other runs | 7.9; 7.6; 7.4 | 16.6; 24.2; 26.5 | 2.1; 3.2; 3.6 | |
| Disk per replica, MB | 639 | 1,529 | 2.4 | 2, met |

The loads of `--only costs`, in two runs of 5 s after 2 s of warm-up, with PostGIS's pool fixed at 8. In the two mixes Varde opens 880 long edits
within that warm-up, which in real use takes an hour, and PostGIS runs none.

| Per CPU-second | Varde | PostGIS | Ratio | Target |
| --- | --- | --- | --- | --- |
| Searches alone, binary | 16,404; 17,621 | 2,438; 2,250 | 6.7; 7.8 | 8, missed |
| Searches alone, GeoJSON | 6,486; 7,902 | 1,760; 1,745 | 3.7; 4.5 | 5, missed |
| The mix | 4,702; 4,078 | 1,932; 1,906 | 2.4; 2.1 | 8, missed |
| The mix, GeoJSON, any node, no token | 1,797; 1,904 | 1,496; 1,390 | 1.2; 1.4 | 5, missed |
| Fixes alone | 2,962; 3,702 | 1,272; 1,292 | 2.3; 2.9 | 7, missed |

The mean search's reply has 11.4 KB in the binary encoding, where the target is 14, and 53 KB as GeoJSON.

## 0.2.0 against earlier versions

The closed loop of `scripts/bench/ops_per_cpu.py`, without profile tuning. The versions ran side by side, three times for 6 to 8 s, each with its own generator.
Only 0.2.0's gives every tablet a session. **0.2.0 takes more CPU an operation than 0.1.0**, for replies of under half the size.

| Operations per CPU-second | `baseline` | 0.1.0 | 0.2.0 |
| --- | --- | --- | --- |
| The mix | 5,657 (4,569 to 6,484) | 9,456 (6,340 to 11,555) | 8,254 (4,884 to 8,365) |
| Searches alone | 8,966 (7,346 to 9,473) | 17,681 (12,944 to 18,400) | 14,322 (12,609 to 14,433) |
| Fixes alone | 4,150 (3,722 to 4,169) | 4,328 (4,276 to 5,047) | 3,549 (3,392 to 3,710) |
| A plain client | 2,875 (2,803 to 3,003) | 3,331 (2,768 to 4,051) | 3,155 (2,015 to 3,771) |
| Bulk load, seconds | 13.9 (13.1 to 14.7) | 9.2 (8.4 to 10.1) | 9.7 (9.4 to 9.8) |

## Has the gated rate fallen?

No trial with one thread had passed on the shared disk. So `b364ab59`, which once passed at 19,000, and `ae98ddcb` took turns alone on one machine, as plain builds:
`ops_per_cpu.py --server-cpus 0-2 --client-cpus 4-11 --threads 8 --rate 19000 --seconds 120 --warm-up 20`. No operation failed, and no checked answer was wrong.

| Three runs | Search p99, ms | Fix p99 | Per CPU-second | Fixes' conflicts | Seconds that processors waited for the host |
| --- | --- | --- | --- | --- | --- |
| `b364ab59` | 14, 205, 44 | 35, 209, 65 | 8,242; 6,711; 7,703 | 59; 220; 235 | 0.5, 9.7, 0.4 |
| `ae98ddcb` | 25, 34, 23 | 71, 135, 68 | 7,459; 6,924; 7,375 | 206; 4,273; 24,267 | 8.8, 6.1, 0.5 |

All six missed, so 19,000 depends on the machine's day. The runs show neither a gain nor a loss of speed. **But fixes met far more conflicts,** which came from [slices of reads that grew](floods.md#the-growing-slices-made-fixes-conflict).
Unlike `compare.py`, that command neither gives each node its own core nor fills the caches first.

## One cluster at a time

The manual's gated trials are of `1e6e5f99`, and its costs of `ee7c003e`, both tuned. The start of that work was not timed in turn with them, so **how much of the step from 5.6 to 6.8 is owed to tuning, to splitting less or to the machine is not known.**
At 25,600, 13 seconds were outside the gates. At 27,500, 100 were, and the servers were saturated at 107 µs an operation. Ten times PostGIS needs about 70.

An hour earlier, on another machine, `bff53581` did 45,700 and 42,500 a second in a fresh closed loop without long edits, at 61 and 67 µs, against PostGIS's 6,760. Offered 34,300 with long edits, it was saturated at 87 µs.
That gap is not accounted for. Long edits, flushes and merges, fuller memtables and followers' searches all belong to it.
There, four threads kept the gates at 51,200 for 25 s (6.1, 19). PostGIS on twelve cores missed the fix gate at 9,500, but in 6 s after 1 s of warm-up, which says little.

The tuned build takes about nine minutes on 32 cores.

## The figures of 7fa1e3f5

| Per CPU-second, in four runs | Varde | PostGIS | Median ratio | Target |
| --- | --- | --- | --: | --- |
| Searches alone, binary | 15,803; 25,557; 22,252; 25,502 | 2,019; 2,035; 2,212; 2,422 | 10.3 | 15, missed |
| Searches alone, GeoJSON | 5,167; 9,218; 9,587; 9,262 | 1,332; 1,415; 1,831; 1,647 | 5.4 | 7, missed |
| The mix | 8,804; 12,539; 2,208; 12,005 | 1,357; 1,710; 2,384; 1,954 | 6.3 | 8, missed |
| The mix, GeoJSON, any node, no token | 3,305; 5,133; 4,823; 5,133 | 1,042; 1,382; 1,706; 1,573 | 3.2 | 5, missed |
| Fixes alone | 6,249; 5,035; 5,124; 5,424 | 896; 1,196; 1,449; 1,413 | 4.0 | 5, missed |

| In the same runs | Varde | PostGIS | Median ratio | Target |
| --- | --- | --- | --: | --- |
| Bulk load to searchable, seconds | 10.0; 6.1; 6.8; 7.2 | 18.2; 14.8; 15.0; 16.6 | 2.3 | 4, missed |
| Disk per replica just after it, MB | 785; 811; 778; 774 | 1,529 | 1.96 | 2, missed |

Trials of 120 s, in operations a second, with search and fix p99 in ms. Up to five clusters ran at once, on separate cores and one disk.

| Three nodes of | | Passed | Failed |
| --- | --- | --- | --- |
| One thread | Varde | None | 15,800 (2.9, 315); 17,500 (10,100, 23,300); 19,400 twice (2,950, 6,880 at best) |
| | PostGIS | 2,900; 3,000 (5.0, 11) | 2,900 (9.9, 50); 3,200 (4.1, 9,310) |
| ... with TLS and accounts | Varde | None | 14,600 twice (3,240, 8,000 at best) |
| | PostGIS | 2,600; 2,800 (6.1, 13) | 2,600 (6.5, 34); 2,900 (4.5, 8,650) |
| Four threads | Varde | 41,000 (2.2, 12) | 45,100 (10,100, 19,100) |
| | PostGIS | None | 10,300 (2.8, 1,900); 11,400 (1,290, 6,820) |

**These give no ratio,** where the targets are 10, 8 and 8. Every trial of either system failed while the runs above loaded their maps beside it, and commits often took seconds in both.
That points to the shared disk, which was not measured. It does not explain the failure at 45,100. In four of Varde's failures, over 0.1% of operations failed too. Eight threads have only been simulated.
