# A shard of which no disk had a copy kept every overruled shard closed for good

- **Found by** an independent tester (a model), whose fuzzer met it once.
- **How it showed.** After an override, one shard had three live nodes and no leader. `trust-disk` did nothing, no lost area was named, and the mending never ended.
- **Cause.** Only a survivor with some of a lost shard's keys could name them as lost. By the run's listing, that shard was made while its third node was down, and its other two disks were lost. Six more runs of that seed passed, so this cause is inferred.
- **Fix.** During a mending, each leader watches the shard after its own. If every host answers that it has no copy, those keys are a lost area for `accept-loss`.
- **Test.** `ShardLostWhole.CanBeGivenUp`.
- **Cost.** While a mending lasts over 2 s, each leader asks its neighbour every 2 s.
- **Left.** The first shard of the map, and the first of the ids, have no shard before them.
