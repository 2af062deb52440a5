# A backup or restore stopped with the node in `--url`

**Found by** an independent tester (a model), in the part on the operator's tools. That the C++ client waited minutes for a frozen node was known.

**How it showed.** The node was killed, the other two served, and the backup dialled the dead address for five minutes and failed.

**Cause.** Each thread had a client of its own that knew only `--url`. A frozen node keeps its connections open, so only a try's whole timeout revealed it.

**Fix.** Every thread's client starts with all the nodes. That alone failed: a restore then drew a frozen node now and then, and lost a minute each time.
So a client that has heard nothing from a node for 4 s asks it for `/health` on a new connection, and gives up its exchanges there if that too is unanswered in 6 s.

**Cost.** One timer for each exchange in the C++ client.

**Test.** `test_a_backup_outlives_the_node_that_it_was_given`. With a kill it fails on 0.2.0; with a pause, 0.2.0 passed it after its long timeout.
