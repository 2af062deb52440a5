# A failed mark of a new collection was not tried again

- **Found by** an independent tester (a model), by reading. The simulator confirmed it.
- **Showed as** a GIS client's list that lacked a new collection. The other nodes' disks had failed for a moment as it was made, they lost power some seconds later, and the catalogue's nodes did not return.
- **Cause.** The [mark](new-collection-forgotten-in-a-power-cut.md) was tried once, in silence, and a failed save waits for ten seconds.
- **Fix.** The failure is logged, and the mark is tried again until it or a save is durable.
- **Test.** `WithoutTheCatalogue.NoListLacksACollectionThatWasMadeWhileDisksFailedForAMoment`.
- **Cost.** None on a sound disk.
- **Left.** A node whose disk takes nothing until the power goes is like one that never heard. The collection is already committed by then, so its request cannot fail for that.
