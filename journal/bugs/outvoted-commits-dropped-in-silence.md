# A node dropped confirmed commits that two old disks had outvoted, in silence

- **Found by** an independent tester (a model), on the design.
- **How it showed.** One machine went back to an image with its memory, beside a node that had been down. They served without five commits, and the third node discarded those on its return.
- **Cause.** The two cannot tell. The third had forgotten its commit index in the restart, and took the entries for uncommitted ones.
- **Fix.** Records of entries carry the commit index, and [the gate](../one-gate.md) sets a contradicted copy aside. The loss itself [cannot be prevented](../../src/replication/README.md#what-cannot-be-decided).
- **Test.** `Outvoted.*`.
- **Cost.** A few bytes in each record of entries, from format 5.
- **Left.** If only the last round of commits before a crash is outvoted, no record says that it was committed. That would take another write after each round.
