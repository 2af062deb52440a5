# A new disk was accused of lacking what its predecessor had

- **Found by** a seed of the simulator.
- **How it showed.** A replaced disk lost power before all its replicas were sound. It then counted as lost once more, and beside another new disk its shard waited for an operator.
- **Cause.** Taking a new name clears the list of unproven incarnations. But when a peer then superseded its first one, that went on the list, with the same number as the old disk's. A second peer's memory of the old disk matched it.
- **Fix.** A life that has renamed its disk, and has yet to be sound, keeps the list empty. That is what the same two events always did in the other order.
- **Test.** `Disks.ANewOneIsNotAccusedOfLackingWhatItsPredecessorHad`.
- **Cost.** None.
