# A shard waits with two of three nodes, behind the merged child of a live shard

- **Found by** an independent tester (a model), in random runs of splits and merges. It is older than [the fix for chains](grandchild-of-merged-shards-waited.md).
- **How it showed.** While one node was paused, A split into A, B, C and D in a chain. A merged into its left neighbour, and C into B. A second node was killed and the first resumed. D answered 503 until the second returned. Nothing was lost.
- **Cause.** The returning node hears of C with B's snapshot, and makes a blank C. Only C's tombstone names D. A blank replica knows no members, so it asks nobody, and D stays in doubt.
- **Test.** `OpenMissedBranch.GoesOnWithTwoNodes`, an expected failure.
