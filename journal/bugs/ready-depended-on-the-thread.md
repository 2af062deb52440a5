# /ready depended on the thread that answered

**Found by** an independent tester (a model), in the part hosts.

**How it showed.** While the catalogue was down, up to 40% of the checks got 503 at nodes that served.

**Cause.** A thread counted only its own replicas, and some have none.

**Fix.** A thread whose own replicas do not vouch for it asks the node's other threads for theirs.

**Test.** `Readiness.DoesSoAlsoAtThreadsThatHoldNoReplica`.

**Cost.** A message to each thread for such a check.
