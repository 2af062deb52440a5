# What the fixes of 0.3.0 cost on the mix

0.2.0 and 0.3.0 at `2190258` ran in turn, three times each, on an idle 32-core machine. Each was a plain `make build`:

```sh
varde cluster up --dir c --nodes 3 --threads 1
varde generate --features 1M
varde bench --cluster-dir c --clients 64 --seconds 20
```

| | Operations per CPU-second | Search p99, ms | Fix p99, ms | Fixes refused for a conflict |
| --- | --- | --- | --- | --- |
| 0.2.0 | 11,122; 12,203; 11,337 | 3.9; 3.5; 4.5 | 19.2; 18.2; 20.0 | 38; 106; 386 |
| 0.3.0 | 11,085; 11,558; 9,994 | 4.2; 3.6; 5.1 | 19.7; 18.4; 20.7 | 130; 100; 283 |

The median of 0.3.0 is 2% lower, and it was behind in each pair, but the runs of 0.2.0 spread by 10%. No answer was wrong. The runs had different seeds.
An earlier build gave 9,033 against 8,926. Its larger number of conflicts did not recur.
Clusters of five nodes or more, where leaders now confirm themselves more often, were not timed. What each fix costs otherwise is in its file in [bugs/](bugs).
