# A commit was sized without its copies

- **Found by** an independent tester (a model). A test of tiles had met it before, and had been given an empty cluster instead.
- **Effect.** 4,000 areas over 129 shards, in a body of 2 MB, got 429 at every try on an idle cluster, blaming the disk. Eight bodies of 0.8 MB took a node with `--memory 256MB` to 1.5 GB.
- **Cause.** Staging and reservations counted each feature once. All parts went out together, the first filled the hosts' memory for writes, the last were refused, and that aborted the first.
- **Fix.** `CommitSize` counts what further shards get. It decides on staging for transactions, workspaces and landings, closes staged batches, and reserves memory for the parts.
  Storing half a million copies can take longer than a request has, so a transaction with a key earns time while it stores over 4 MiB of them. It does so only once, since rows that lapse might otherwise be staged for ever.
- **Tests.** `tests/api/test_wide_writes.py`, whose three cases fail on 0.6.0, and the test of tiles, which has its old load back.
- **Measured,** once, on a shared machine. The 4,000 areas land at the first try, in 5 s. The eight writes take the nodes to 250 to 302 MB. They had no keys: three landed, and five got 429 or 503.
- **What failed.**
  - Counting every commit's copies doubled the covering of each wide feature, and two simulated crowds of small wide commits overran their turns. Now nothing is counted while a copy in every shard would be under 64 KiB.
  - Counting the cost of each row towards the limit of 256 MiB refused the tester's request, which is within it. So did counting by the map of the moment, since staged rows split shards as they go.
    The limit is now checked before anything is staged. A request that is staged for its own size may store four times as much in copies before it gets 413.
- **Cost.** A commit with over 4 MiB of copies is staged, which takes more rounds than one commit did where that had room.
- **Also.** A landing whose merges were past that limit was at first staged, and ran out of time. It gets 413 at once again.
