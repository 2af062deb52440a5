# Wide searches and old receipts got 503 every time

- **Found by** independent testers (models), under stress, on the core and from recorded histories.
- **It showed** as 503, blaming a sound majority, for a filter without a box on thousands of shards, a search by distance on 6,000 shards or from far away, and a commit with
  150 old receipts at round trips of 75 ms.
- **Causes.** No page ended for lack of time. The search by distance listed all unheard shards again for each 16 that it asked, and from afar its bound on a box was wrong by
  kilometres, so nothing was ruled out. Receipts were read again one after another. The router worded every passed deadline alike.
- **Fixes.** A page that is short of time ends where it is complete, with `next`. The search by distance asks an eighth of the shards between listings, skips those that earlier
  pages have passed, and uses a true geodesic for far boxes. Receipts are renewed 64 at a time. The router blames no majority if a call had under a second, or its leader is at work.
- **Tests.** `LongReads.*` and `OldReceipts.AreRenewedSideBySide`.
- **Cost.** A page may be short or empty. GDAL and QGIS take an empty page for the end, so the node follows `next` for them.
- **What failed.** Ending pages early was not enough from afar: with the rough bound, every page asked the same shards again and gained almost nothing.
- Requests that cannot end early [have more time](wide-requests-ran-out-of-time.md).
