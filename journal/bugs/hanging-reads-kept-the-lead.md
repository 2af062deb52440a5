# A leader whose reads hung kept the lead

- **Found by** an independent tester (a model) of the operator's view of faults.
- **Showed as** 503 for every search and fix that needed an uncached block, at every node, while `varde status` said that all was well.
- **Cause.** A search gave up on its read after three seconds, and only a read that returned an error counted against the disk.
- **Fix.** The reads that searches and commands wait for are [timed as syncs are](hanging-data-sync-kept-the-lead.md). One that hangs makes the disk unfit until it returns.
- **Rejected.** Timing every read would have the loop share a lock with threads of the lowest priority. Counting the three seconds would count the wait for a thread too, and blame a busy disk.
- **Tests.** `HungRead.OfASearchIsNoticedUntilItReturns` and `BadDisk.ALeaderWhoseReadHangsSaysSoAndHandsOverIfItCan`. The first fails if a search's read is not timed, and the second if a hung read leaves the disk fit.
- **Cost.** A lock before and after each cold read. That was not timed.
- **Left.** A read of a merge or a checkpoint that hangs is not noticed until a search or a command meets the same fault: `OpenHungRead.OfAMergeIsNoticed`.
  A node that cannot hand over also [keeps a withdrawn key](hanging-reads-keep-a-withdrawn-key.md).
