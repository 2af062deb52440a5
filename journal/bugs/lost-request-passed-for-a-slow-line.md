# A lost request held the archive up for minutes

**Found by** the simulator: `--archive --seed 20000673` at a0d2430a.

**How it showed.** The archive had no base 90 seconds after the network had healed.

**Cause.** A part was dealt to a node that was cut off. Its silence passed for [a slow line](slow-line-stopped-the-archive.md), so the time for a part grew to 16 minutes, and the base waited four of them for a request that never arrived.

**Fix.** Every five seconds the archiver asks the host whether it is still writing that part. Silence or a no ends the wait, and does not count as slowness.

**Test.** `ArchiveParts.ThatAreLostOnTheirWayDoNotPassForSlow`. Later commits change the schedule of that seed.

**Cost.** A new message, in format 5, sent only for a part that takes over five seconds.
