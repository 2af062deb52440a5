# A later page by distance got 410 after a fault that the first page had waited out

- **Found by** the simulator: `--archive --seed 24003989` at 51eec3c5.
- **It showed** as 410 for a later page, in a planned upgrade with no other fault.
- **Cause.** A first page asks for [a time that is fresh for all pages](../later-pages.md), for 2 s. A node had just been restarted, and one shard took a little longer than that to answer.
  The page was served just afterwards, but without that time, so any change to a later page was refused.
- **Fix.** A first page that lacks that time, and has a next one, asks once more for 250 ms. If it gets the time, it is read again.
- **Test.** `NearestAcross.LaterPagesOutlastWritesIfTheFirstWaitedOutAFault`.
- **Cost.** Up to 250 ms more for such a page while the fault lasts.
- **Left.** If the far shards stay silent, nothing tells whether a later page's change was acknowledged before the search began. It still gets 410.
