# No override brought the catalogue back once its other members had moved and were lost

- **Found by** an independent tester (a model), on the redesigned override.
- **How it showed.** The survivor was down while the catalogue's other nodes were drained, and their successors lost their disks. `trust-disk` answered 200 and did nothing.
- **Cause.** The drained nodes' tombstones kept the survivor's copy from ever leading. Only copies with keys counted as last copies, or stayed when they were dismissed.
- **Fix.** A dismissed replica of the catalogue stays until a confirmed leader goes on without it. The override gives the last copy [new voters](last-copy-refounded-in-a-circle.md), and it then takes the newest cache as ever.
- **Test.** `RecoveryOfThree.RevivesACatalogueWhoseOtherReplicasMovedAndWereLost`.
- **Cost.** One more round trip before a stale replica of the catalogue goes.
