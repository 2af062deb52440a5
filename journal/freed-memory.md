# Memory that no budget counted

**Problem.** A heavy node with `--memory 128MB` was killed in a control group of 256 MB, at 800 operations a second. Its cache held the 64 MB that it should.

## What held it

Four threads and 800,000 heavy features, for 15 s of the mix, with the disk shared and saturated so that about 80 requests were in progress. Each row is one run in a group of 400 MB, and the reading threads had no thread caches.

| jemalloc's setting | The node's own memory at its highest sample, MB |
| --- | --: |
| As shipped | 315 |
| Four arenas | 290 |
| No thread caches at all | 290 |
| Thread caches of blocks up to 4 KB | 276 |
| Freed pages go back at once | 206 |
| ... and no thread caches | 172 |

So about 100 MB were freed pages, which stay for two seconds, in as many arenas as there are threads. Such a node reads, and so frees, about 270 MB a second.
And a slow disk starts all 64 reading threads. Each then holds buffers, and blocks that are not yet in the cache.

## Options

| Option | In a group of 256 MB |
| --- | --- |
| Reading threads keep no thread cache | Killed in two runs of two. Kept: without a limit it took 315 MB to 210, in one pair whose first run had more threads |
| ... and a thread gives freed pages back while the node is over halfway from `--memory` to the machine's limit | Killed in three of three, with up to 88 threads |
| ... and a loop has a reading thread for each 8 MB of its memory, from 4 to 16 | **Survived three of three,** at about 200 MB. The old program was killed in each of its runs beside these |
| Always give freed pages back at once | Not built. The event loops would do that, and every node would pay for it |

We first blamed the thread caches alone, from a run without a control group. There the page cache answers, and few reading threads start.
A node with 128 MB or more for each loop, on a machine with room, changes only by the first row. We did not time that row by itself.

## What remains

At 6 KB a feature, a node with `--memory 156MB` and four threads was still killed in a group of 312 MB, in one run, while the disk was saturated and searches took up to 1.7 s. We did not see what held that memory.
It was then also moving shards of 100 to 150 MB between its own threads, as "slow" or "saturated". They share one disk, so that can only have added to its work.

A node that starts holds its log's entries in memory until it meets the checkpoints that cover them. That follows the `--memory` with which they were written:
after a load with 2 GB, a start with 128 MB peaked at 480.
