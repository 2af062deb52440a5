# Through a tunnel, the commands wrote to another cluster

**Found by** two independent testers (models), in the parts on the operator's tools and on clients.

**How it showed.** `--url` was a tunnel to a cluster that listens on loopback, and a test cluster had the same ports on the user's machine. `varde import` stored everything in the test cluster and exited with 0.

**Cause.** Clients adopt the addresses that a cluster lists, and nothing named the cluster.

**Fix.** Every reply has `Varde-Cluster`. The client sends back the first that it gets, a node of another cluster answers 421 before doing anything, and the client stops using that address.

**Cost.** 33 bytes in each request and reply. A node of 0.2.0 ignores the header.

**Test.** `tests/operations/test_other_cluster.py`.
