# A stale copy could stop the listed node, and a replacement could not keep its name

- **Found by** an independent tester (a model), while checking [the fix for old machines](old-machine-stops-its-replacement.md).
- **How it showed.** With 16 threads, the folder that a node had moved from took its place in 2 of 17 tries. And a hung node could not be replaced under its own host name.
- **Cause.** Each thread judged by its own link, which may be idle or absent, and told processes apart by the text of their address.
- **Fix.** All threads know the address and succession of each node's last process. If that outranks a caller, the thread dials it, and turns the caller away if it answers. A link to another succession is given up like one to another address.
- **Tests.** `PeerNetwork.ATwinIsTurnedAwayByALaneThatHasNoLinkToItsRival`, `...ATwinTakesOverOnlyFromOneThatDoesNotAnswer` and `...ASuccessorUnderTheNameOfItsHungPredecessorIsAnswered`.
- **Cost.** A node that moves from a machine that has gone silent waits two seconds for each running peer.
- **Rejected.** Dialling the listed address whether or not a process had greeted from there. An old image would then keep its first callers waiting, just while it listens for them.
