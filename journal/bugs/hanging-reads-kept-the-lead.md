# A leader whose reads hung kept the lead

- **Found by** an independent tester (a model) of the operator's view of faults.
- **Showed as** 503 for every search and fix that needed an uncached block, at every node, while `varde status` said that all was well.
- **Cause.** A search gave up on its read after three seconds, and only a read that returned an error counted against the disk.
- **Fix.** The reads that searches and commands wait for are [timed as syncs are](hanging-data-sync-kept-the-lead.md). One that hangs makes the disk unfit until it returns.
- **Rejected.** Timing every read would have the loop share a lock with threads of the lowest priority. Counting the three seconds would count the wait for a thread too, and blame a busy disk.
- **Tests.** `HungRead.OfASearchIsNoticedUntilItReturns` and `BadDisk.ALeaderWhoseReadHangsSaysSoAndHandsOverIfItCan`. The first fails if a search's read is not timed, and the second if a hung read leaves the disk fit.
- **Cost.** A lock before and after each cold read. That was not timed.
- **Then** a tester of the fix (a model) let only the copy to a replaced disk meet the bad sector, and that disk was never filled. Reads for a snapshot are now timed too: `BadDisk.AReadForASnapshotThatHangsIsNoticed`.
  The tester's case then held in four runs of six. In the miss that was examined, two other reads had hung first, so the copy's seems never to have got one of the two background threads. That is what is left below.
- **Open.** If every read takes 12 s, searches fail and the leader stays: `OpenBadDisk.ALeaderWhoseEveryReadTakesTwelveSecondsHandsOver`. A lower limit only moves that edge, and blames a busy disk for one slow call.
  Counting runs of slow calls should end it. That was not built, since it needs measurements of sound disks under load.
- **Left.** A read of a merge or a checkpoint that hangs is not noticed until a search or a command meets the same fault: `OpenHungRead.OfAMergeIsNoticed`.
  A node that cannot hand over also [keeps a withdrawn key](hanging-reads-keep-a-withdrawn-key.md).
