# What the fixes of 0.3.0 cost on the mix

0.2.0 and 0.3.0 at `703a2dc` ran in turn, three times each, on an idle 32-core machine. Each was a plain `make build`:

```sh
varde cluster up --dir c --nodes 3 --threads 1
varde generate --url http://127.0.0.1:7400 --features 1M
varde bench --cluster-dir c --clients 64 --seconds 20
```

| | Operations per CPU-second | Search p99, ms | Fix p99, ms | Fixes refused for a conflict |
| --- | --- | --- | --- | --- |
| 0.2.0 | 9,617; 10,566; 10,707 | 4.4; 4.5; 5.0 | 20.5; 20.2; 20.2 | 76; 157; 379 |
| 0.3.0 | 10,884; 10,434; 11,679 | 4.0; 4.3; 3.2 | 19.5; 20.2; 17.9 | 47; 41; 57 |

The median of 0.3.0 is 3% higher, but the runs of each spread by over 10%, so no difference is shown. No answer was wrong. The runs had different seeds.
Two earlier builds gave 9,033 against 8,926, and 11,085 against 11,337.
Clusters of five nodes or more, where leaders now confirm themselves more often, were not timed. What each fix costs otherwise is in its file in [bugs/](bugs).
