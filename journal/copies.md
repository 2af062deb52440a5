# Copies in the time that is spare

**Problem.** A host sent at most 100 MiB a second, or 20 beside clients, and a full shard used up all that it might have under way. An independent tester (a model) saw a node of one loop
rebuilt at 93 MB/s and a new one filled at 29, which for 300 GB is 54 minutes and three hours. Yet on one-core rented machines the same rates were too much: a saturated host sent at full speed,
to be relieved, and such copies caused a quarter of all slow searches.

## Options

| Option | Verdict |
| --- | --- |
| A higher fixed rate | Not built. It makes the second problem worse |
| A rate in proportion to spare time | Not built. The copy's own work counts as load, and where a tunnel makes bytes dear, the rate would swing between its bounds at each tick |
| A rate that grows by a factor while time is spare and shrinks when it is not, at both ends | Built. It needs no price for a byte |
| The receiver picks a follower | Not built. A new replica knows no members, and the leader would not keep the entries that follow the copy |
| The leader names followers, and keeps the entries. One that is no less busy declines | Built, for copies that can wait |

The planner also allows 1 GiB under way on a host that serves clients, where it allowed 128 MiB, and charges no bytes to its allowance while a host is being filled. A chunk is written while the next travels.

## Figures

`scripts/bench/copies.py --features 2400k --node-threads 4 --memory-mb 1280 --threads 8 --calm 14 --limit-mb 10240`, with a control group, on a quiet virtual machine of 32 AMD EPYC cores.
That is three nodes of 6.2 GB on one disk and loopback, in one control group, under 1,700 operations a second with long edits. **It is one run,** timed to nine tenths of the node's share.

| | MB/s | p99 of the median second, ms: search | fix | Of the worst second |
| --- | --: | --: | --: | --- |
| Before | | 6.2 | 7.9 | 113; 145 |
| With two nodes | | 7.3 | 9.5 | 10; 16 |
| Rebuilding the third | 897 | 12.2 | 21.8 | 33; 75 |
| Afterwards | | 7.9 | 10.2 | 17; 26 |
| Filling a fourth | 163 | **103** | **168** | 160; 463 |

No operation failed, and none of 664 checked answers was wrong. The aims of 400 and 150 MB/s are met. **The aim of a p99 within half again is missed,** narrowly for rebuilding and by far for filling.

Filling moves a fifth of the bytes a second and hurts eight times as much, so the rate is not the cause. We have not found what is. Unlike rebuilding, it hands shards over and deletes their old files.
And stalls of about 130 ms also came before any copying, and on a single node, always in a control group at its limit. So the kernel's reclaim is a suspect, and then the shared group would be partly to blame.

The run of the old program on that machine was cut off, so there is no like comparison, and no figure for each change by itself. Stand-ins and the pace on a busy host have only been simulated,
in `src/replication/tests/copies_test.cc`. They have not met one-core machines.

## Shorter bursts on the disk

The kernel read up to 8 MB ahead of a sender or a merge, and a receiver synced 4 MB at a time. A disk that serves in order makes searches and the log wait behind either. They are now 512 KB and 1 MB.

Nodes of two threads under 850 operations a second, with direct reads, on quiet cores and a shared disk. Each row is one run, and a phase lasts only 4 to 6 s, so **this is weak evidence.** Cells have the median second's p99 in ms, of searches and of fixes.

| | A node, GB | Calm | Rebuilding: MB/s | p99 | Filling: MB/s | p99 |
| --- | --: | --- | --: | --- | --: | --- |
| Long bursts | 1.3 | 8.7; 14.1 | 321 | 12.0; 16.1 | 49 | 332; 406 |
| Again | 1.3 | 7.6; 8.3 | 206 | 14.0; 23.8 | 276 | 8.6; 9.0 |
| Short bursts | 1.8 | 6.7; 8.3 | 281 | 7.6; 22.0 | 323 | 9.2; 22.3 |
| ... and a pace that heeds the log's mean wait | 1.8 | 6.0; 5.3 | 371 | 6.7; 11.0 | 308 | 7.5; 8.9 |

In the first row's filling, a node of another cluster stalled for the same 17 s, so the whole disk did. We do not know whether the filling caused that. In the second row's two worst seconds, other programs wrote about 1 GB a second.
Deleting files is not the cause: removing 128 MB did not delay fio's reads.

The pace goes by the quickest write to the log in each tick, so it does not see a disk that queues only part of the time. The last row also slowed it once the mean write took half again as long as before the copying, plus 0.4 ms.
That was dropped (it is `journal/copies-disk-wait.patch` at 83909016). It can only lower the rate, so its 371 MB/s against 281 are the noise of these runs, and its better p99 may be too.
