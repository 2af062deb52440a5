# Followers needed snapshot after snapshot

**Found** by `varde-sim --zones`, in about one seed of 250, all with 128 KiB of memory and many small shards.

**Seen.** Healthy followers installed thousands of snapshots, moves "took too long", and the replicas did not spread over the zones in two minutes. In one seed two voters of five lacked a split, and a zone's loss stopped the child for five seconds.

**Cause.** A host over its budget for log entries dropped whatever it had applied, including entries that it was holding back from a follower that it did not need, and those that a congested follower had just dropped.
Each snapshot costs both disks far more than the entries would have, so the slowest host fell ever further behind. Three things made it worse: one snapshot in five came from a follower, so the leader did not keep what followed it;
a checkpoint for a peer queued behind all larger ones; and a replica that itself waited for a snapshot kept an asker waiting for 1.5 s.

**Fix.** [Entries for followers](../../src/replication/README.md#entries-for-followers). The first try goes to the leader, an awaited checkpoint has four places of its own, and a replica that cannot serve says so at once.

**Test.** `CatchingUp.*`, of which the first fails without the fix. Seeds 65, 105 and 350 installed thousands of snapshots each before, and a few hundred after. None of 1,100 seeds then failed.

**Cost.** Under pressure a leader sends to all followers at once. With very many shards for its memory, it can refuse writes with 429 until a slow follower has caught up. Not measured on real processes.

**Tried.** Sparing only the followers that were being sent entries left seed 105 failing, with 1,228 snapshots. A follower that has dropped entries is probed at the log's start, just like one that needs a snapshot, and was given up.
Keeping short logs, and more patience, did not help until the two were told apart.

**Later.** That cost had no bound. In seed 1326 at `e9b19a6c`, a follower at a tenth of its speed took 10 s over four snapshots. The four logs that followed them were each short, but together filled the leader's 32 KB, so every write got 429.
Short logs now go too, once writers have waited two seconds for them. In `CatchingUp.WritersWaitOnlyBrieflyForAFollowerThatIsSlowToTakeItsSnapshots` the longest wait was 9.4 s, and is now under 3. The follower pays with another snapshot.
