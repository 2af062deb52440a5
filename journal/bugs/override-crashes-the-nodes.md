# Nodes crashed in a loop after an override

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** Two of three disks were lost under load. After `trust-disk`, the nodes failed an assertion in `decide()`, 30 times in 40 s.
- **Cause.** The survivor had a commit finished in one shard, prepared in a second and unknown in a third. The second asked, the third refused, and the assertion held that impossible. The prepared part is durable, so each new leader asked again.
- **Fix.** The disagreement is logged, and the committed vote wins. Two more assertions of that kind became log lines: on a second outcome for one part, where the first stands, and on a time outside a part's window, where it aborts.
- **Test.** `RecoveryMidCommit.LeavesEveryTownWritable`. It reaches only the first of the three, so `TornOutcome.*` provokes each, and demands its line and its outcome. Its five moments had drifted so that none tore a commit (26 of the first 80 did), and it now goes on until two have.
- **Cost.** A bug of Varde's own that tore a commit would be logged and no longer stop the node. No shard can know whether another has been overruled. In the simulator's seeds, whose overrides lose nothing, any of the three lines fails the seed.
