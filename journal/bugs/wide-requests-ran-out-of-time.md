# Requests that must ask every shard got 503 every time

- **Found by** independent testers (models), and left over from [the short pages](reads-that-could-never-end.md).
- **It showed** on six nodes with 24,002 shards as 503 for the second page of a search with `near`, `bbox` and a filter, and for 2,994 of 3,000 workspaces that were opened together without a box.
  Counts, wide receipts and rebases passed there in 1.5 to 4.2 s, and fail where round trips are longer.
- **Cause.** Every request had 8 s, whatever it had to ask, and these have no place at which to end early.
- **Fix.** `time_for_shards` adds 20 ms for each shard beyond 256, up to 100 s, to searches, counts, feeds, summaries, schemas, pins, openings, transactions with receipts, listings of conflicts,
  rebases and commits of workspaces. The router still looks for a leader for only 8 s, so a lost majority is told as soon as before. A page ends after 8 s if it can, and otherwise goes on. For GDAL and QGIS the node
  follows empty pages. An error names a majority only if its leader has not answered lately, for the catalogue too.
- **Tests.** `WideRequests.*`, `LongReads.GdalIsGivenNoEmptyPageBeforeTheLast` and `RouterTest.ALeaderThatAnswersIsNotMissed`. The catalogue's wording has none.
  On 24 nodes with about 24,000 shards, `varde check --calm --seconds 60` without `--confined` then found that every promise held, in 2,748 requests. It had first to be given the longer time too.
  On six nodes, with 12,000 replicas to a thread, the same load saturated the nodes and cost leaderships.
- **Cost.** Such a request may take 110 s, and one that is contended waits longer for its 429. Clients [wait longer](frozen-node-behind-a-balancer.md).
- **What failed.** More time alone was not enough for the search by distance, whose last rounds were narrow. Once late, it asks full waves.
- **Left.** A count whose filter takes longer than that still gets 503. All votes of a commit must come within 3 s.
