# Added nodes took nothing from full disks

- **Found by** an independent tester (a model), on the operator's tools.
- **It showed** as 503 for writes, 45 s after three empty nodes had joined three full ones of four threads.
- **Cause.** A full host was given nothing, but shards left it only to even out sizes. With fewer shards than threads, nothing was uneven.
- **Fix.** A group with a majority on unfit hosts is repaired, a member at a time.
- **Test.** `PlacementTest.AShardLeavesFullDisksAlthoughNoHostHasMore`.
- **Cost.** Copies, also where the disks would soon have had room again.
- **What failed.** Replacing any two members left the leader on a full disk. It goes first now.
