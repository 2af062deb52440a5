# Searches and counts of cold data

## Reading ahead

**Problem.** A cold search read up to seven times its answer's bytes. The kernel takes reads of neighbouring leaves for the start of a sequence.

Turning that off for a whole file would slow merges, which read a leaf at a time. So a search's read turns it off, and a blocking read that begins where the last one ended turns it on again.

One node with `--memory 128MB` and about 1 GB of files, which were dropped from the page cache before each 400 searches. The page cache itself had no limit. Three seeds:

| KB read for a search | Before | After |
| --- | --- | --- |
| Heavy | 410, 646, 484 | 307, 377, 288 |
| Lean | 125, 89, 70 | 79, 51, 52 |

Latency and CPU did not clearly change. A lean search still reads about four times its answer, since it takes two rows in five from a leaf, and a page holds two leaves.

## Counts

**Problem.** A cold count got 503 after 8 s. One read 10 GB of a map of 3, and one blamed a majority that was well.

- A shard ended its part of a count after 100 ms of work, but waiting for the disk did not count. So a request could outlast the router's patience, and be sent again. Waiting now counts.
- Each such partial reply gives the count 8 s more. A fixed allowance would be too short for some disk, and too long for a shard without a leader.
- An attempt asked the disk for 4,096 rows, which is many megabytes of heavy ones, on 64 shards at once. It now stops at 2 MB, and loading leaves counts as effort.
- Attempts that were repeated for the disk looked like wide features, which could start a sweep of the whole shard.

The simulator reproduces the 503 with a slow disk. The excess reading and the blame were not reproduced, since the page cache had no limit here: a cold count of 1 GB took 1.5 to 2 s before and after.

A costly filter gains too: 1,800 terms over 25,000 points took 18 s and were answered. Two cases still cannot end a request early, and so still get 503: very many rows on one key, and a sweep.
Counting the waits of a filter whose every row goes to another thread was tried and dropped. Such a count of 6,000 points had not ended after 50 s.

## Thirty minutes on machines of their own

`783d1f08`; [sizing.md](../docs/operating/sizing.md#eight-times-the-memory) has the table. The lean node kept the gates for the first time, so its earlier 2 s were the shared disk's or have been mended since.
The heavy nodes did worse over 30 minutes than in runs of 25 s, with a search p99 of 69 and 28 ms against 8 to 15. What stands in the way:

- **The median second misses too,** at 13 and 15 ms, where a server that only reads and sends has 7 and 5. A search of about 700 features takes 4 and 9 ms by itself, and is about the slowest hundredth.
- **A few spells of several seconds decide the whole run's p99.** In the worst, the four loops were 3 s busy in a second against 0.5, the log's thread 2.3 s against 0.1, and the node wrote 14 to 54 MB against 3 or 4. They may be long edits or moves between threads, of which there were 17 and 2. We did not trace them.
- **Rebuilding** went at 150 MB/s (400 is asked) and filling at 254 (150). Three nodes and the generator shared eight cores, and hosts copy only in their spare time.
