# Many listings of the cluster silenced a node

- **Found by** reading the code, and then on a node with 4,002 shards.
- **It showed** as `/health` unanswered for 2.5 s, under 300 requests for `/cluster` at once.
- **Cause.** These pass the queues, so that an overloaded node can be watched. But each lists every shard, and all were begun in one turn.
- **Fix.** `/cluster`, `/cluster/routes` and `/metrics` with a query have a queue of their own, and four run at once on a thread.
- **Test.** `HttpServerTest.ListsTheClusterForOnlyAFewAtOnce`.
- **Cost.** A fifth waits, and gets 429 after 2 s.
