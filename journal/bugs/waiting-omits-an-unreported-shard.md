# `/cluster` showed no waiting replica for a shard that had never been reported

**Found by** the simulator, in seed 2296, once other fixes had moved its faults.

**How it showed.** Disks were lost in turn, each once `/cluster` showed nothing waiting. One shard ended with three of five disks lost, and stayed without a leader.

**Cause.** Its leader had restarted just after the split that made it, and it elected no other, so the catalogue never heard of it. `waiting` counted only replicas of shards in the catalogue's map.
An operator who waited on that figure would have gone on to the next disk.

**Fix.** While the map has keys whose shard is not yet known, `waiting` also counts replicas of shards that it does not list. It costs one more pass over the map for each `/cluster`.

**Test.** `Census.CountsWaitingReplicasOfAShardThatWasNeverReported`.
