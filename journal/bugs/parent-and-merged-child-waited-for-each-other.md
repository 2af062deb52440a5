# A parent and its merged child waited for each other

**Found** by playing 2,100 seeds of `varde-sim --zones`, of which 21 failed.

**Seen.** A replica fetched its shard's snapshot four times a second and never installed it. It counted as a voter meanwhile, so the loss of one zone stopped the shard.

**Cause.** The node had made a child by a split, and was cut off before the child committed. The child was then merged back. A parent takes no snapshot until its child has committed or gone, and since [a merged shard stays until its heir is on the node](../../src/replication/README.md#removal), the child waited for the parent.

**Fix.** A replica whose keys have later leaders counts as dismissed even while it must stay, and a dismissed child releases its parent.

**Test.** `MergedChild.*`. With `varde-sim --zones`, 10 of 600 seeds failed before, and 3 of 800 after, those for want of memory.

**Cost.** None.

**Tried.** Releasing only a child that its peers had dismissed left those whose peers were gone.

**Why no copy is lost.** The child is released only with a checkpoint of its own in the log, so it no longer needs the parent's entries here. On other hosts it is not needed either: it is dismissed only by a committed membership,
or once confirmed leaders have all its keys at a later epoch. Being dismissed deletes no copy. It leaves only when those leaders answer and this node's replica of the new owner has the keys, and then through the gate.
