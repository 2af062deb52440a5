# A shard waited with two of three nodes, after a chain of splits and merges

- **Found by** an independent tester (a model), in random runs of splits and merges. 0.4.0 has it too.
- **How it showed.** While one node was paused, A split into A, B, C and D in a chain, and B and C merged back. A second node was killed and the first resumed. D answered 503 until the second returned.
- **Cause.** The returning node's blank D becomes sound only along forks that it is told of. Only C's tombstone names D, and the node never asked for it.
- **Fix.** A host that tells of a tombstone also tells of that group's descendants that were merged away.
- **Why nobody votes who should not.** These are the very messages that an inquiry after each would have got. The receiver's rule for trusting a fork is unchanged.
- **Test.** `MissedChain.GoesOnWithTwoNodes`. Without the fix, its chain of three answers 503.
- **Cost.** Up to two small messages for each such descendant. An answer covers 256 tombstones, as many as a replica remembers forks. Beyond that the shard waits for its third node, as before.
