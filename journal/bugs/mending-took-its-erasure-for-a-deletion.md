# The mending took its own erasure for a deletion

- **Found by** an independent tester (a model), on the fix for [revived features](mending-revived-a-deleted-feature.md). It was a regression of that.
- **How it showed.** The home's survivor had missed some lines, and another shard's survivor only their last move. They left the map, although intact shards had their latest version.
- **Cause.** The pass erased the stale version first. At the latest one, it then saw that a shard had ended the feature.
- **Fix.** Every copy whose home is empty, and which is to end, waits for the second visit. By then all that return have come home. Before, only those waited that were known to be replaced.
- **Test.** `OverrideAmongMany.TakesItsOwnErasureOfAStaleVersionForNoDeletion`.
- **Cost.** A shard that has such copies is visited twice.
