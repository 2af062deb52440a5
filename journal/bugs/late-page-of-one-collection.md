# A late page revived deleted features of a restored collection

**Found by** independent testers (models), of history, of replicas and of the archive.

**How it showed.** A node that had been paused or cut off during `restore --collection` went on loading afterwards, and thousands of deleted features came back. So did those of a second run's base.

**Cause.** A repeated page is harmless only while the shard still has the ended version. The leader refused late pages by the fence in its log, which most shards no longer write, since hosts keep it.
And nothing held back clean-up while a copy was being filled.

**Fix.** The leader asks its host's fence, as votes do. A replica cleans nothing of a copy until its own log has a fence with that collection, which the leader now adds.
Going by the replica's view of the catalogue would not do: a follower that lags can hear of the finish before it has applied a repeated page.
The logged fence's other users, which drop deleted collections, need agreement among replicas, and have it logged when they do.

**Tests.** `NarrowArrival.*` and the simulator's revival, with the rules `late-pages` and `copies-keep-ends`.

**Cost.** One log entry in each shard that has rows of the copy.
