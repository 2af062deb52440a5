# A failed read under a wide search stopped the whole node

**Found** by an independent tester (a model), who checked a record under disk faults.

**Seen.** `terminate called after throwing an instance of 'varde::Damaged'`, in two of five runs with read errors at one node.

**Cause.** A host tells a wide search which of its shards have pending writes. A landing's writes are in the store, and only one of the two calls that read them caught the damage.

**Fix.** The whole question about a shard is guarded, and a damaged shard is named, so that the search asks it and it reports itself.

**Test.** `BadFold.*`, whose wide seeds abort without the fix.

**Cost.** None.
