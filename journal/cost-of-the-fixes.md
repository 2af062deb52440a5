# What the fixes of 0.3.0 cost on the mix

0.2.0 and a late build of 0.3.0 ran in turn, three times each, on an idle 32-core machine. Each was a plain `make build`:

```sh
varde cluster up --dir c --nodes 3 --threads 1
varde generate --features 1M
varde bench --cluster-dir c --clients 64 --seconds 20
```

| | Operations per CPU-second | Search p99, ms | Fix p99, ms | Fixes refused for a conflict |
| --- | --- | --- | --- | --- |
| 0.2.0 | 8,902; 8,926; 9,232 | 5.4; 4.9; 4.8 | 22; 21; 21 | 82; 77; 83 |
| 0.3.0 | 8,992; 9,033; 11,677 | 5.6; 4.8; 3.8 | 22; 21; 19 | 152; 96; 173 |

The medians differ by 1%, which is within the spread. No answer was wrong. The 11,677 is unexplained, and so is the larger number of conflicts; the runs had different seeds.
The build lacked the last few fixes, to pins of cursors, `trust-disk` and short pages. Clusters of five nodes or more, where leaders now confirm themselves more often, were not timed.
What each fix costs otherwise is in its file in [bugs/](bugs).
