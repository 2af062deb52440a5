# What the fixes of 0.5.0 cost on the mix

0.4.0 (`d5404c2c`) and 0.5.0 at `51eec3c5` ran `scripts/bench/ops_per_cpu.py` in turn, with its defaults and a plain `make build`, on an idle 32-core AMD EPYC virtual machine. No operation failed, and no checked answer was wrong.

| | Operations per CPU-second | Search p99, ms | Fix p99, ms | Fix attempts that met a conflict |
| --- | --- | --- | --- | --- |
| 0.4.0 | 11,301; 10,366; 12,059 | 5.3; 5.7; 4.8 | 19.5; 20.5; 18.4 | 51; 63; 28 |
| 0.5.0 | 11,575; 11,351; 12,832 | 5.2; 5.3; 4.4 | 19.5; 19.2; 17.7 | 68; 39; 45 |

Each version's runs spread by 13 to 15%, so a smaller cost would not show.

An earlier comparison, with about half of the fixes, had the median fall by 9%, from 12,668 to 11,492, and the conflicts rise from 22-49 a run to 59-116. Its single runs were not kept, and the difference has not been traced.

The mix has three replicas. A single replica's commit now takes [a second sync](bugs/damaged-end-passed-for-a-torn-write.md).

At `1bdfb661`, in turn with 0.4.0 and without warm-up rounds, no operation failed and no checked answer was wrong. The median fell by 3.8%, which is inside 0.4.0's spread. One landing took 1.7 s, against at most 0.34 s.

| | Operations per CPU-second | Search p99, ms | Fix p99, ms | Fix attempts that met a conflict |
| --- | --- | --- | --- | --- |
| 0.4.0 | 11,915; 12,562; 11,261 | 5.3; 4.9; 5.1 | 18.7; 18.7; 19.7 | 103; 28; 116 |
| 0.5.0 | 11,462; 11,525; 11,273 | 5.0; 5.2; 5.6 | 18.7; 19.2; 19.7 | 55; 59; 331 |

At `118e65c5`, in the same way, no operation failed and no checked answer was wrong. The median rose by 7%, but each version's runs spread by 23 to 24%, and the worst run of all was of 0.5.0.

| | Operations per CPU-second | Search p99, ms | Fix p99, ms | Fix attempts that met a conflict |
| --- | --- | --- | --- | --- |
| 0.4.0 | 12,448; 10,874; 13,889 | 4.7; 6.2; 4.0 | 18.2; 20.7; 16.6 | 139; 40; 122 |
| 0.5.0 | 10,257; 13,325; 13,382 | 6.2; 4.2; 4.1 | 20.5; 17.7; 17.2 | 39; 58; 46 |

## The releases themselves

The tuned 0.5.0 passed the gates at 17,000 a second, where 0.4.0 had passed at 23,800 on another machine. So the plain builds of `d5404c2c` and `f164fdd2` took turns on one idle 32-core AMD EPYC virtual machine, four times.
Each run had 3 million features, a core for each of three nodes, and filled caches. No operation failed, and no checked answer was wrong.

| Microseconds an operation | 0.4.0 | 0.5.0 | Medians |
| --- | --- | --- | --- |
| 12 s at 14,000 a second, with long edits | 132.9; 131.5; 140.0; 131.0 | 130.1; 130.5; 139.2; 131.8 | 1% less |
| Then 10 s of 96 clients, without | 90.9; 75.4; 89.1; 82.4 | 92.7; 87.3; 92.1; 90.1 | 6% more |

All eight runs at the fixed rate passed the gates. At saturation 0.5.0 was dearer in every pair, by 2 to 16%, but 0.4.0's own runs spread by 18%.
**So the fixes may cost a few per cent at saturation, and do not explain a fall of 29%.** The machine probably does. The runs were too short for merges and clean-up, and neither build was tuned.
