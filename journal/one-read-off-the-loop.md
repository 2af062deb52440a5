# One read, off the loop

**Problem.** With eight times more data than memory, the event loop was the limit, and not the disk. An independent tester (a model) found that 44% of the loop's time went to the
kernel's read path: the loop started each read, a thread waited for it and threw the bytes away, and the loop read them again. Clean-up, votes, folds, splits and a file's first use
did not even do that, and blocked. A reply of 2.5 MB took five searches of its shard.

## What was built

**Fetches link their blocks.** A thread reads, verifies and unpacks, and the loop sets one pointer for each block. The first design had the next attempt look its blocks up in a table instead,
because a slot may be gone when a read ends. That fails callers which try again only at their next tick, and needs a table for each reader. Counting the holders of a block solved both:
a miss holds the parent, so the slot stays.

The count has two more uses. A reader holds its last round and 1 MB more, and doubles that whenever it has to fetch something twice. So it ends in any cache, and the old way out,
to block after 32 failures, could go. And another thread can keep a block beyond the turn, which [searches from any thread](any-thread-searches.md) need.

**The loop still copies from the page cache, where that mostly works.** Otherwise a map that fits in memory would pay for a change of threads after every merge. Each file has a score:
one up for a read that was cached, eight down for one that was not. The loop tries only while it is positive, and the threads' reads raise it again.

**Attempts everywhere.** We considered throwing at a miss, which no caller could overlook. But a fold that throws half-way has lost its row, and each throw fetches one block. So changes
rehearse, and the simulator checks that the rehearsal was whole: it stops at any blocking read of a data file within a turn. A reader that asks whether a pending landing writes its area cannot wait
there. On a miss it takes the answer for yes, and waits for the outcome.

**Directories stay in memory.** A new file gets its directory from its writer. A restored one misses it like a block, and a replica opens its files before it leads or applies anything.
The 64 sample rows stay too, encoded, in files that have rows which can expire.

**A cache that a scan cannot flush.** A flag on requests would miss exports, whose pages are ordinary searches. Plain promotion at the second use fails too, since a request's own attempts use each block
two or three times. Hence the queue of fresh blocks, in which uses do not count.

**Large replies are sized at once.** Reserving 4 MB for every page would let a dozen searches that wait for the disk use up the room for replies. Instead a shard on the coordinator's own host,
which is the usual case for routed clients, finds its hits and then asks for exactly their room. Replies from other hosts still grow by doubling.

