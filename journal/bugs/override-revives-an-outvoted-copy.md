# An override revived a copy that had been outvoted

**Found by** an independent tester (a model), as a lead from reading the gate. The simulator confirmed it. No release had it.

**How it showed.** A node had set aside a copy whose outvoted commits included a split. A later `trust-disk`, though every shard was well, made a shard of that copy. It replaced the living one, and the commits made since were lost.

**Cause.** Every copy that was set aside was offered to overrides, which revive a leftover unless serving shards have its keys at its epoch or later. Epochs order only the copies of one history.

**Fix.** Only a copy that was kept for its keys is offered. The others stay as files, as the manual says.

**Test.** `OutvotedSplit.IsNotRevivedByAnOverride`.

**Cost.** Where an outvoted or unweighed copy is all that is left of an area, no override goes on from it.
