# Fixes behind a stopped shard were told of overload

- **Found by** an independent tester (a model).
- **It showed** as 65 refusals with 429 among 200 failures, for 100 writers of six features after a node with the only replica of some had died.
- **Cause.** The commits at the head of a feature's line waited for the stopped shard until their deadlines. Those behind gave up after 6 s, when nobody had yet been told why.
- **Fix.** The committer notes the last fault that any of its commits has met. One that gives up in a line that stands still waits out its time for such a fault, and names it with 503.
- **Test.** `Contention.NorDoesALineWhoseHeadWaitsForAnotherShard`.
- **Cost.** If there is no fault, that 429 comes up to 2 s later. If an unrelated shard has stopped meanwhile, the 503 names that one. Either way nothing was written.
- **Again,** for those that join a line before they plan, if no commit of their host has met the fault. Asking the shards of a commit's own last attempt changed nothing, since these have made none: 147 refusals in 20 seeds.
  A line now remembers the first eight shards of the commit that last joined it with a plan, and one that gives up asks those for a leader. `ManyLines.ALineWhoseHeadIsYoungerNamesTheStoppedShard` then has none.
  That costs up to eight small messages for each refusal from a line that stands still. Counting a fault from before the request was rejected: it would give 503 for up to 16 s after that has ended.
