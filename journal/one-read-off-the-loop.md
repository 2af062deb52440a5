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

## Figures

`scripts/bench/cold.py`, one loop, in a control group: 3.2 million heavy features (8.1 GB) in 1 GB, and 25 million lean ones (3.7 GB) in 384 MB with expiring retry records. That is a fifth
and a half of a node's share, at the same ratio of data to memory. Node and generator shared three cores with compilers, at a load average of 60 to 130 on 32, so latencies are mostly noise.
Ten direct reads of 32 KB took fio 0.20 to 0.32 ms at the median. Answers had equal digests. Each cell lists its runs. The last heavy run was cut off, and in the last lean round fio had a p99 of 3 to 5 ms, against about 1.

| | Heavy: 0.5.0 | Now | Lean: 0.5.0 | Now |
| --- | --- | --- | --- | --- |
| A search alone: µs of the loop | 920, 821, 1,051 | 385, 553 | 635, 729, 865 | 346, 270, 638 |
| ... p50, ms | 1.5, 1.3, 1.5 | 1.3, 1.5 | 0.9, 1.0, 1.2 | 1.0, 0.8, 2.1 |
| The mix at 567: µs of the loop for an operation | 1,301, 1,209, 1,014 | 762, 708 | 613, 633, 652 | 426, 460, 524 |
| ... of all threads | 1,590, 1,550, 1,244 | 1,418, 1,399 | 776, 811, 814 | 761, 838, 958 |
| ... search p99, ms | 672, 2,654, 127 | 103, 217 | 10.1, 12.3, 20.0 | 9.1, 9.7, 38 |
| ... fix p99, ms | 680, 2,621, 145 | 199, 260 | 22, 33, 44 | 19, 20, 85 |

So work left the loop, but there is hardly less of it, and a single search is no quicker: it is three times what fio needs for two rounds. A lean node's peak memory rose from 280 to 315 MB;
we have not found out how much of that is directories, and how much the allocator's arenas of 16 reading threads.

Sizing large replies at once was not timed apart from the rest of the shard's changes. Before those, the heavy mix took 819 µs of the loop.

On a map that fits in memory, three nodes did 3,169, 2,957 and 3,403 operations for a second of CPU, against 3,069, 2,587 and 3,606, with many landings and on saturated cores. That shows no large cost, and could hide a small one.

## Direct reads or the page cache

The commit `e23ada5f` submits a fetch's reads together, past the page cache. One run each, before the changes in the shard:

| | Heavy: page cache | Direct | Lean: page cache | Direct |
| --- | --: | --: | --: | --: |
| A search alone: p50, ms; µs of all threads | 1.8; 1,467 | 1.6; 1,000 | 0.8; 660 | 0.7; 547 |
| The mix: µs of all threads; KB read | 1,556; 266 | 1,276; 301 | 780; 57 | 629; 52 |
| ... search p99; fix p99, ms | 27; 45 | 30; 55 | 9.2; 20 | 12; 22 |

Direct reads save a fifth of the CPU, and did not improve the tails. The page cache stays the default. `--memory` is by default a quarter of the machine and the block cache half of that, so direct reads would leave
three quarters of the memory unused, and every restart cold. They are worth another look together with a larger block cache.

## What went wrong

- We expected the rehearsals to be the hard part. The simulator found only one blocking read that reading the code had missed, in backups, and the catalogue's loading of its files, which remains.
- Loading a leaf used to count as the loop's effort, and that kept a count's stretches short. Without it a stretch of heavy rows grew until it never fitted a request's time. Charging for bytes alone made it worse:
  each request fetched 2 MB, passed an empty stretch before the rows, and ended because it had waited. Now a request that has waited ends at its next miss, once it has passed some rows.
- Thirty-two counts that shared one read all resumed in one step. All but the first now resume from timers.
- A vote that compared a change took an image that it had missed for an absent one, which would have been a needless conflict.
- **A void attempt set the clock back.** Once an attempt has missed, every test of a pending part within it says yes. So a vote could find no obstacle, then miss, and take a rival's open window for its lower bound.
  The vote was discarded, but it had shown the clock the end of time. The clock wrapped round and resumed at the wall clock, 85 ms behind reads that it had answered, and the next commit went beneath them.
  One seed in about two thousand found it. An attempt must change nothing, and we had not counted the clock as a thing.
- A search by distance looked for landed workspaces outside any attempt when it widened its circle. All three blocking reads in those seeds were that one.

## At full size

`scripts/bench/cold.py heavy`: 16 million features (45 GB) in 5 GB, four loops, on a quiet virtual machine of 32 AMD EPYC cores. One run each, of 25 to 45 s, at 567 operations a second.

| | Search p50; p99, ms | Fix p99 | Generator late at p99, ms | A search alone, p50 |
| --- | --- | --: | --: | --: |
| Two threads in the generator | 1.3; 23.0 | 50.2 | 4.5 | 1.34 |
| Eight | 1.4; 10.5 | 11.3 | 1.5 | 1.34 |
| ... without long edits | 1.3; 10.0 | 10.5 | 1.6 | |
| ... and a further reading thread for each 128 KB, not 512 | 1.5; 10.8 | 11.3 | 1.7 | 1.47 |

Half of the tail that we had blamed on the node went with more threads in the generator, which also draws the long edits' heavy features. Long edits add little, and more reading threads gain nothing.
A search alone takes 0.45 ms of its loop and 0.75 of other threads, for 400 KB, where fio takes 0.18 ms for a round. So the processor is the limit, and not the disk. Direct reads saved a third of that time above, and are the next thing to try.
The slowest thousandth of searches took 52 to 95 ms, for a reason that we have not found.

The lean node of 50 million features loaded, and then failed the script's first command in 768 MB. Its log was lost, so we do not know whether it was slow to start or out of memory.
With 2 million features in shards of 1,200 it runs, and peaks at 517 MB. The padded map loaded, at 45 GB for 6.7 million features, and its run was cut off.
