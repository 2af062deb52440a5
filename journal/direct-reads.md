# Direct reads while the page cache thrashes

**Problem.** With an eighth of a heavy map in memory, the search p99 was just above the gate of 10 ms. It is set by replies of about 2.4 MB, which the disk can read in 1 ms.

## Where the time went

Four threads, 4 million heavy features in 1,280 MB, under the mix. Medians, from timers around each step of a shard's search, in one run of 20 s.

| ms | 250 KB | 1.8 to 3 MB |
| --- | --: | --: |
| First round: the lowest branches, and leaves beneath cached ones | 0.4 | 0.5 to 1.9 |
| Second round: the other leaves | 0.8 | 1.5 to 2.9 |
| Three scans, the last with the copy into the reply | 0.1 | 0.6 to 2.6 |
| The whole answer | 1.6 | 5.5 |
| Sending it | 0.1 | 0.8 |
| The limit: fio reads as many bytes at once | 0.19 | 0.9 |

Reading threads used 45% of the node's CPU, and 27 of those points were the page cache's: filling it, charging the control group and reclaiming. Yet it saved only a sixth of the reads.
The slowest 0.1% were stalls of the whole disk, which other work shared: every read of every thread then took 20 to 50 ms.

## Options

| Option | Verdict |
| --- | --- |
| Always direct | No. A map that fits in the machine would use only the eighth of it that is the block cache, and start cold |
| Direct once the files outgrow the memory | No. One busy town may fit in the page cache though the map does not |
| An option | No. The answer changes during the day |
| Imitate the page cache on a sample of the pages asked for, and leave it while 60% of them displace another | Built. It takes 128 KB, and sees a change either way |
| io_uring | Not tried, since containers mostly forbid it. The kernel's older queue has the one call for many reads that we need |
| Submit from the event loop, to spare two of the three wakings in a round | Not built. The call can wait for the file system's own blocks |

A direct read needs a descriptor of its own. A node with a week of retry records has 15,000 files, so the file is opened anew for each fetch.

## What each step gained

One search at a time, compact rows, p50 in ms and µs of all threads. One run each, on quiet cores and a shared disk; equal runs differ by up to a fifth.

| | 100 features | About 700 |
| --- | --- | --- |
| The page cache | 1.84; 1,624 | 4.9; 7,046 |
| Direct, into ordinary memory | 1.57; 1,164 | 4.4; 4,810 |
| ... and the allocator never gives memory back | 1.72; 1,304 | 4.4; 4,631. The node grew from 671 to 1,208 MB. Dropped |
| ... or has four arenas | 1.75; 1,272 | 4.9; 4,930. Dropped |
| ... or puts the whole heap on huge pages | 1.05; 836 | 3.1; 3,972. The node grew to 870 MB, and p99 nearly doubled. Dropped |
| Direct, into a few huge pages that are kept | 1.20; 888 | 3.4; 3,812 |

We expected page faults in the reply's buffer to matter, and the third row says that they do not. The fifth pointed to the reads' own buffers: in small pages a read of 32 KB is eight pieces for the virtual disk.

In turn with the page cache, 3.2 million features in 1 GB, three rounds of `cold.py heavy --scale 0.2`:

| | The page cache | Now |
| --- | --- | --- |
| A search of 100, alone: p50, ms | 1.64, 1.49, 1.41 | 1.28, 1.20, 1.36 |
| ... of 700 | 4.6, 4.4, 4.2 | 3.6, 3.4, 4.1 |
| The mix: search p99, ms | 15.9, 12.8, 9.6 | 10.4, 11.3, 7.5 |
| ... fix p99 | 14.8, 9.1, 10.1 | 19.5, 10.2, 7.6 |
| ... µs of all threads | 1,710, 1,517, 1,623 | 1,369, 1,372, 1,358 |
| ... KB read | 282, 260, 240 | 334, 338, 344 |

**The cost is 30% more bytes from the disk,** which a disk with a cap on its bandwidth would feel. We have not measured one.

## Large replies

A reply now leaves in turns of 512 KB, so small ones pass it, and a page of several shards is sized exactly. Neither was timed by itself.

**Sending without a copy was not built.** In searches of 800 features the one copy into the reply is 15% of the loops' time and 7% of the node's, while the kernel's own copy and TCP take 23% of the loops'.
It would hand the kernel a thousand pieces, and keep their blocks from eviction for as long as a slow client reads.

## What stands in the way

A search of 100 features takes two rounds: of 4,907 searches of a shard in the mix that found 50 to 200, three took more. Just after a start, 3% did.
Each round wakes a reading thread twice and the loop once, and a waking costs this virtual machine about as much as a read. So the search takes three to four times what fio needs for two rounds.
At 6 KB as stored, the search p99 is 2.6 to 2.8 times that of a server that only reads and sends. A search of 700 such features costs the loop three times what a heavy one does, for twice the bytes:
it passes the 4 MB that a shard sends at once, so it is searched again and copied once more. That is the next thing to try.

One round would need the lowest branches in memory, which are 4.7% of the data, or over a third of an eighth.

## Beside PostGIS

`scripts/bench/cold_postgis.py --features 450k --limit-mb 400 --node-threads 2 --seconds 6`, both on a loop device over the shared disk. **It is one run of 6 s for each cell, and Varde's map is only three times the memory.** PostGIS's answers were not checked.

| Search p99, ms, at a rate of | 100 | 200 | 400 | 800 |
| --- | --: | --: | --: | --: |
| Varde | 11 | 14 | 38 | 12 |
| PostGIS, 64 KB read ahead | 51 | 49 | 137 | 991 |
| PostGIS, 512 KB | 44 | 82 | 63 | 4,653 |

Within 50 ms that is at least four times the rate, and Varde was not offered more. In a group of 256 MB, with `--memory 128MB`, the kernel killed the node at 800 a second for want of memory. [That is mended](freed-memory.md).
