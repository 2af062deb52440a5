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
