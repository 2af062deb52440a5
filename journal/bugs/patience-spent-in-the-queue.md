# The C++ client gave up after one try during rolling restarts

- **Found by** `scripts/bench/rolling_restart.py`, with three nodes on one core.
- **It showed** as one of 359,464 operations failing with "Connection refused", although two nodes served. Latencies had reached 35 s.
- **Cause,** by the code. A request's 30 s of patience ran while it waited behind the client's own requests to a slow node, so its first failure could be its last.
- **Fix.** That wait does not count.
- **Test.** `Holding.TheWaitBehindItsOwnRequestsDoesNotUseUpAClientsPatience`.
- **Cost.** A client that is given more than the cluster can do fails later.
