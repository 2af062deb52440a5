# Two nearly full followers stopped reads and joins

- **Found by** an independent tester (a model), on the fixes for disks.
- **How it showed.** With 12 MB free on two of three disks, searches got 503 and no node could join.
- **Cause.** To keep room to delete, a follower dropped every entry under 16 MB, also the small ones that reads and joins need.
- **Fix.** The room that it keeps grows with the message, from 1 MB to 16 MB.
- **Test.** `FullDisk.OfBothFollowersStillTakesSmallEntries`.
- **Cost.** Small writes can leave only 1 MB for deleting. Reads still stop below that, or behind a large write that neither follower takes, if they name a time or span shards: those must first log a ceiling, or a later leader could commit beneath them. `OpenBadDisk.*` shows it.
