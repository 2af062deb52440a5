# Beside PostGIS, by version

[The manual](../docs/reference/performance.md) has the figures of 0.4.0.

## 0.3.0, in the same runs as 0.4.0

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
