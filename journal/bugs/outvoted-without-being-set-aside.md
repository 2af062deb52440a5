# A node dropped outvoted commits without setting them aside

- **Found by** reading the gate, and shown in the simulator.
- **How it showed.** Two disks went back and went on. The third dropped its commit if that was its shard's last, however long ago, or if it was sent a snapshot of a later term and index.
- **Cause.** Only the next entry's record said that an entry was committed. And a snapshot named only its last entry, which says nothing of its past.
- **Fix.** A tick logs the commit in the ballot's record. Checkpoints and snapshots carry the last entry of each of their latest 64 terms, which shows whether they hold a given entry.
- **Tests.** `OutvotedWhenIdle.*` and `OutvotedByASnapshot.*`. `NotOutvoted.*` shows that a sound snapshot sets nothing aside.
- **Cost.** Fields of format 5. A ballot's record for each group and tick with commits, and one more sync when a host falls idle.
- **Not chosen.** An empty record of entries. After a corrupt block it would make recovery drop the entries before that block too.
- **Left.** A crash within half a second of the commit: `OpenOutvoted.*`. That disk equals the disk of a leader whose last entry reached nobody, which is the usual crash.
  Setting those aside would fail `varde status` after most crashes under load. Logging the commit before the reply would add a sync to every commit.
