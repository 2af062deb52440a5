# Writes filled a follower that every commit needed, and then searches failed

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** One node of three had 100 MB free, and another was down. Inserts were taken until 1 MB was left. Then writes got 504, and 6 to 11 of 20 searches got 503.
- **Cause.** A leader refused writes only for its own disk. A search of several shards must log a ceiling, which the full follower no longer took.
- **Fix.** Pings say when a host has under 64 MB. A leader then refuses new writes, unless the voters that have room and are keeping up make a majority.
- **Test.** `FullDisk.OfAFollowerBesideADeadOneRefusesWritesWhileReadsStillHaveRoom`. The tester's script ends with 62 MB free, and no search fails.
- **Cost.** A field of the ping in format 3, so nothing is refused until an upgrade from 0.2.0 has ended. Beside such a disk, a write can get 503 in the moment before the other follower has answered a new leader.
- **Left.** While the other two make a majority, they do not wait for the third, and it takes entries until it has 1 MB. If one of them then dies, reads stop. Refusing earlier would let one disk stop every write.
  A refusal is itself a small entry, so clients that go on trying still use up the 64 MB, slowly.
