# Two crashes in a row made a sound disk count as lost

- **Found by** the simulator: seed 16,880 at `e60e889`.
- **How.** A node came back from a power cut, could not sync, and crashed again. At its next start a peer "remembered more than its disk". With one empty disk beside it, the cluster waited for an operator.
- **Cause.** Its pings named the new run together with the batches that were durable before that run's record was. The crash erased the run, so the peer's memory looked like that of a lost one.
- **Fix.** A ping names no batches until the run is durable.
- **Test.** `Disks.AreNotAccusedForARunThatNeverReachedThem`, which failed without the fix. The seed then passed.
- **Cost.** For the time of one sync after a start, peers learn nothing with which to accuse the disk.
