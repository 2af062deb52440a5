# A crowded commit that ran out of time got 503, blaming a majority

**Found by** the simulator: `ContendedMap.KeepsItsPromisesThoughNodesAreFarApart`, once other fixes had moved its seeds.

**How it showed.** With no fault, a transaction got "shard has no leader that answers; it needs a majority".

**Cause.** It had lost to other commits, and began to read its receipts again with over half its time left. That took the rest, and the last call had 64 ms.
Only a commit that began such a try with under half its time was given 429, and a try that the deadline cut short counted as a silent node.

**Fix.** The router does not blame a shard for a first try that had under a second. A crowded commit whose time runs out while no shard was blamed gets 429. It costs nothing.

**Test.** The one above, unchanged.
