# The true child of a split was deleted as if it had been merged

- **Found by** an independent tester (a model), attacking [the fix for lost splits](lost-split-won-after-a-power-cut.md). 0.4.0 has it too.
- **How it showed.** Both histories had split, and the two nodes that went on restarted. Confirmed commits left the map and were on no disk, in 12 of 12 runs with three or four threads. Plain kills did it too.
- **Cause.** A leaderless replica was kept only on proof that it had *not* been merged, from a current left neighbour on its own thread. The balancer moves that neighbour. All the tests had one thread.
- **Fix.** The burden of proof is reversed. Before a replica of a dissolved group goes, the gate asks the confirmed leader of the key before it, wherever that is. Its ledger remembers every merge for good. On "no" the copy is set aside, and on silence it stays.
- **Not chosen:** keeping the copy whenever its own thread has no proof. That would set aside the leftovers of ordinary merges.
- **Tests.** `OutrankedChildAfterAPowerCut.*` and `OutrankedChildAfterKills.*`, with four threads: 9 of their 20 seeds fail without the fix. `MissedMerges.*` and every random seed check that ordinary merges set nothing aside.
- **Cost.** Two messages of format 5. The leftover of a merge stays while the shard before it has no leader.
- **Left.** The commits still leave the map (`OpenOutrankedChild`), and `varde admin rescue` has to bring them back.
  The question is not asked during an upgrade, or in a cluster in which an override has ever given up disks, since groups then end without merges for good reason. Only the older rule applies there, and not even that on a disk that the override has marked. So the copy can still be lost (`OpenOutrankedChildAfterAnOverride`).
