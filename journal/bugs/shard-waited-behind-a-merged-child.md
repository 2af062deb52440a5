# A shard waited with two of three nodes, behind the merged child of a live shard

- **Found by** an independent tester (a model), in random runs of splits and merges. It is older than [the fix for chains](grandchild-of-merged-shards-waited.md).
- **How it showed.** While one node was paused, A split into A, B, C and D in a chain. A merged into its left neighbour, and C into B. A second node was killed and the first resumed. D answered 503 until the second returned. Nothing was lost.
- **Cause.** The returning node hears of C with B's snapshot, and makes a blank C. Only C's tombstone names D. A blank replica knows no members, so it asks nobody, and D stays in doubt.
- **Fix.** A blank replica without a leader asks its sponsors. One that has the group's tombstone answers with its forks. An older release does not answer, so the shard then waits as before.
- **Why nobody votes who should not.** The answer is the `Forks` that any member would get, and the rule for trusting a fork is unchanged. No roster comes with it, so no replica is deleted sooner.
- **Test.** `MissedBranch.GoesOnWithTwoNodes`. Without the fix, D does not answer.
- **Cost.** One small message to each sponsor every two seconds, while such a replica lives.
- **Not tried.** The tester suspects a race with the same effect: a node that has the merged parent inquires while it is cut off, and later leaves without asking again. No test shows it.
