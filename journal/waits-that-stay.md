# Waits and losses that were tried once more, and stay

Each was read again beside the code. Unless a row says so, nothing was built for it.

## A majority runs, and a shard waits

| Case | Why |
| --- | --- |
| One node is dead, and another loses power | Its disk is the same as one that confirmed commits with the dead node and was then rolled back. [No witness can tell](restart-rule.md#is-there-a-safe-rule-at-all) |
| A reboot beside a dead node, astride a split or a change of members; a kill during the seal | The entry that follows the seal is also what a later life of that disk would leave. Without a valid seal it is the power cut |
| The custodian of a seal is lost, and the dead node returns | The sealed disk may have run since and committed with the custodian, which alone would know. For a mere restart, using the note would let the custodian vouch later for an image of the seal |
| A reboot while it lags behind a split | A blank child is the same as one that promised and was rolled back. The case of a [mere restart](bugs/slow-voter-leaves-a-missed-child-in-doubt.md) is fixed |
| A power cut while two or four voters gain a replica | Half of them may have promoted it, committed with it and been rolled back. `Promotion.ThatOneVoterMissedAndTheOtherForgotKeepsItsCommits` plays that |
| A zone is lost during a move, in an upgrade from 0.3.0 | That release has no joint step. Adding first gives the zone two votes of four, and removing first leaves two voters |
| Stale folders with longer logs boot first | Of two folders with one precedence, a peer cannot tell which is the present one. Believing the shorter is how a rollback would pass |
| A majority's disks take nothing, and the leader dies | A successor must store a vote and an entry on a majority, or the old leader could return and commit beneath its reads. Varde keeps the last 32 MB for this, so another program must have filled the disk |
| A copy of a one-node cluster has grown on the same machine | The original is then a folder from before the growth, and only the operator knows which of the two is the cluster. The refusal names the mark to delete |

Two others are not needed for safety.

- **An unreadable sector of the log stops its node.** Taking it for corruption would repair it from the peers. But a read can fail for a while, and on every node at once, and a start would then give up sound commits for good. One node is a minority, and joins again when emptied.
  It was built, by reading such a part as noise. `test_a_node_starts_although_a_file_of_its_log_stays_unreadable` then passed, but one passing error at a start stopped an only replica: `OnlyReplica.SurvivesTheFailureOfEachReadOfAStart`. So it was taken out.
- **Overruled shards wait for shards that were not.** A feature is compared with its home, which may be any shard, and a feature that moved in a lost commit has left no trace in the survivor.
  So the shard that is down may hold the only sign that a region's answer is wrong.
  Both ways of opening were built, and taken out. Opened whole, the shard showed a feature at a place that it had left: `OverrideAmongMany.ShowsNoFeatureAtThePlaceThatItLeftForAnAbsentShard`.
  Opened by ids alone, which I had thought safe, it gave 404 for a feature that the mending then brought back: `OverrideAmongMany.LeavesAFeatureThatOnlyItsHomeHasMissed*`.
  With every shard up, the wait was 1.7 s for 450,000 generated features and 7.3 s for 1.8 million. That was one run each, on three nodes of one thread, with no history.

## Old disks and clones

[The argument](../src/replication/README.md#what-cannot-be-decided) stands: disk, memory and messages are those of a sound case. One simulated run, in which a lone voter's disk went back together with its note, was the clone's case.
[A removed founder](bugs/removed-founder-tells-nobody.md) that went on alone is now noticed.

**A client's token could show more.** One whose time lies in a span in which every host was down, by its own disk, proves a rollback. It was designed and not built:

- A reply that reads nothing is given the present time, which no log holds. After an idle spell and a plain power cut, such a token lies in that span too. So it needs a second kind of signature, for tokens of reads and commits.
- Every host must answer, since the others may have served meanwhile.
- The first reply after the rollback replaces the token, and twins that run at once share their spans.
