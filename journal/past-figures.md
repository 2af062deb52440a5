# Figures of earlier versions

These tables stood in the manual, which now gives only their gist. Each was first measured while the named version was being built, and none was repeated for 0.4.0.

## Nearest and counts, 0.2.0

`scripts/bench/tablets.py` measured these on the [synthetic map](../docs/internals/benchmarks.md#maps), whose towns differ greatly in size, with `--features 1M` and `10M`.
One node with one thread ran on a 32-core AMD EPYC virtual machine that other work kept at a load of 30 to 45, so times vary by half from run to run.

Each pair is a search by distance, and a search of a box with about as many features. They take turns, at 320 places, with a session token. The figure is the
node's CPU time for one request, the median of five turns.

| Nearest | `limit` | 1 million, µs | Ratio | 10 million, µs | Ratio |
| --- | --: | --: | --: | --: | --: |
| In towns | 1 | 57 / 32 | 1.8 | 110 / 73 | 1.5 |
| | 10 | 101 / 50 | 2.0 | 150 / 84 | 1.8 |
| | 100 | 328 / 131 | 2.5 | 348 / 161 | 2.2 |
| | 1,000 | 2,945 / 899 | 3.3 | 3,171 / 765 | 4.1 |
| In towns, binary | 10 | 120 / 65 | 1.9 | 158 / 75 | 2.1 |
| | 100 | 349 / 81 | 4.3 | 360 / 84 | 4.3 |
| With a filter that 2% pass | 10 | 1,087 / 242 | 4.5 | 867 / 140 | 6.2 |
| Anywhere in the country, against a box in a town | 10 | 375 / 79 | 4.8 | 625 / 77 | 8.1 |

The aim is a ratio of 2, which holds for about ten features in a town. In EPSG:25833 (`--storage-crs`), where a box in degrees is dearer too, the ratio in towns is 0.6 to 1.0.
The cost grows with the distance to the first feature. From 60 points spread over Europe and the Arctic, the 10 million took a median of 9 ms, and 0.3 s at worst.

| Count, ms that the client waits | 1 million | 10 million | 1 million in EPSG:25833 |
| --- | --: | --: | --: |
| All, for the first time | 353 | 3,667 | 336 |
| All | 149 | 1,064 | 109 |
| A box in degrees with half of them | 82 | 824 | 387 |
| All that pass a filter | 567 | 3,784 | 663 |

Shards count side by side, so more threads and nodes divide these times.

## Rules, 0.2.0

A collection without rules pays a look-up for each batch of writes. `scripts/bench/rules.py` gave these figures on three nodes of one thread, on a shared 32-core AMD EPYC machine at a load average
of about 40. Parcels are quadrilaterals with slanted edges and eight neighbours. A fix is the median of 300, a large edit that of three, and enabling is one run.

| ms | Parcels | No rules | `enforce` | Also `noOverlap` and `notCrossedBy` |
| --- | --: | --: | --: | --: |
| Enabling, with its check | 100,000 | | 420 | 1,580 |
| | 1 million | | 3,820 | 16,100 |
| A fix that reshapes a parcel | 100,000 | 1.0 | 1.2 | 1.7 |
| | 1 million | 1.9 | 1.1 | 7.1 |
| A fix of its owner | 100,000 | 1.0 | 1.1 | 1.2 |
| | 1 million | 1.7 | 1.0 | 5.6 |
| A transaction of 10,000 new parcels | 100,000 | 52 | 79 | 213 |
| A transaction of 100,000 | 1 million | 589 | 820 | 2,410 |
| The commit of a workspace of 10,000 | 100,000 | 19 | 63 | 185 |
| The commit of a workspace of 100,000 | 1 million | 204 | 702 | 2,210 |
| The same for every other parcel of a district, while four clients reshape the rest | 100,000 | | | 427 |
| | 1 million | | | 4,210 |

Fixes vary with the machine: an earlier run gave 2.1 and 1.5 ms in place of 7.1 and 5.6.

A long commit whose neighbours keep changing makes their writers wait from its third attempt, for a second at most each time. Above, the slowest such fix took 63 ms.
A transaction must be checked within its eight seconds, or it gets 429. A workspace's commit has more time the larger it is.

In the same run, deleting 100,000 parcels on 6 shards took 16 ms, and a million on 21 shards took 18 ms. The data files had shrunk by 95% 31 and 10 seconds after the shards dropped them.

## History and undo, 0.2.0

`scripts/bench/undo.py --memory-mb 2048` takes ten minutes. One node with two threads and 200,000 lean features, asked from Python, on a shared AMD EPYC virtual machine with a load average of 40 to 70
on its 32 cores. A twin without history gets the same writes. Each cell has the medians of two runs.

| | Every feature updated once | Ten times |
| --- | --: | --: |
| Files, against the twin's 26 to 29 MB | 55, 56 MB | 319, 317 MB |
| CPU of a live search, over the twin's. Single passes vary by half | 1.00, 1.00 | 1.08, 1.00 |
| CPU of a search from before the updates, likewise | 0.92, 1.10 | 1.15, 1.35 |
| The whole feed since then, 10,000 changes a page | 8.4, 8.8 s | 124, 114 s |
| The node's CPU time for that, in the second run | 2.0 s | 67 s |
| Operations of the mix for each CPU-second, over the twin's: six pairs of 10 s | | 0.89 to 1.01; median 0.97 |

| A feature with this many versions | 10 | 100 | 1,000 | 10,000 |
| --- | --: | --: | --: | --: |
| The first page of 100, ms | 0.4, 0.9 | 1.7, 2.0 | 0.8, 1.3 | 0.9, 2.7 |
| All pages, ms | 0.3, 0.4 | 1.1, 0.9 | 7.1, 5.5 | 109, 245 |

| Reverting | A fix | A workspace of 1,000 updates | 10,000 | 100,000 |
| --- | --: | --: | --: | --: |
| Until the 201, ms | 7, 8 | 13, 17 | 109, 205 | 1,025, 1,013 |

## Review, 0.2.0

Seconds, as the median of three runs and their range, for roads of eight vertices with ids of their own. In the workspace every road is changed.

| Step | 50,000 roads | 500,000 roads |
| --- | --- | --- |
| `varde import` | 0.72 (0.68-0.80) | 3.6 (3.4-3.9) |
| With `--upsert` | 0.78 (0.75-0.86) | 8.0 (7.5-9.7) |
| With `--atomic` | 0.87 (0.87-0.93) | 6.4 (6.2-7.9) |
| With `--upsert --workspace` | 0.85 (0.82-0.96) | 9.7 (8.1-10.0) |
| Setting `requireApproval` | 0.024 (0.021-0.035) | 0.030 (0.025-0.041) |
| The first 1,000 changes | 0.020 (0.015-0.021) | 0.025 (0.022-0.026) |
| All changes, 10,000 a page | 0.68 (0.61-0.69) | 7.1 (6.3-7.3) |
| Approving | 0.005 (0.004-0.005) | 0.005 (0.004-0.005) |
| Committing | 0.011 (0.005-0.022) | 0.008 (0.007-0.008) |

They come from `scripts/bench/review.py`: three nodes with TLS and 1 GB each, of the release build, on one shared 32-vCPU AMD EPYC VM with a load average of about 20.

## Pinned versions, 0.1.0

One node with one replica, lean features, and a recent window of 10 s. The machine is a shared AMD EPYC
virtual machine, with a load average of 10 to 60 on its 32 cores. Its speed drifts by a factor of two, so each pass of
3,000 searches alternates with one on a small idle node, the **yardstick**. Cost is the node's CPU time for a search over the
yardstick's: the median of 21 passes, with quartiles. A search finds about 100 features that are in the block cache.
The script fails if any answer differs from the one first given, version timestamps included for snapshots.

### One snapshot, 50 million pinned versions

`scripts/bench/history.py --features 50M --loops 4 --threads 6 --memory-mb 2048` needs 17 GB of disk and 20 minutes.

| | Old versions | Files, MB | Memory, MB (peak) | Live search | Snapshot search |
| --- | --: | --: | --: | --: | --: |
| Before | 0 | 7,653 | 1,085 (1,334) | 1.29 (1.22-1.37) | |
| Every feature updated | 50,243,968 | 14,848 | 1,368 (1,711) | 1.31 (1.16-1.45) | 1.29 (1.09-1.41) |
| 15 million more updates, which the pin does not see | 50,244,737 | 15,190 | 1,204 (1,711) | 1.29 (1.17-1.46) | 1.40 (1.07-1.68) |
| Released | 0 | 8,056 | 1,225 (1,711) | | |

The count includes the copies of features that lie in several shards. With 20 million features (two runs), a live search
cost 1.10 before and 1.11 to 1.20 under the pin, and the snapshot 1.13 to 1.21.

In each of three runs, 95% of the old versions were gone 16 s after the release. Latency in ms during that minute, under 2,000 operations a
second of the mix, with no operation failed and no answer wrong:

| Versions released | Search p99 | Yardstick's | Fix p99 | Yardstick's |
| --- | --: | --: | --: | --: |
| 50 million | 6.6 | 5.0 | 13.7 | 11.4 |
| 20 million | 4.9 | 3.6 | 17.2 | 19.7 |
| 20 million | 533 | 447 | 1,147 | 1,081 |

The last row shows a stall of both nodes, which share a disk with other work. Its cause is not known.

### 3,000 staggered pins, 500 million pinned versions

`scripts/bench/history.py --features 50M --pins 3000 --loops 8 --threads 6 --memory-mb 8192` needs 50 GB of disk and 20 minutes. It updates
every feature ten times while it makes the pins. They all cover the whole map, so every version is pinned. One run.

| | Old versions | Files, MB | Memory, MB (peak) | Live search | Oldest snapshot | Middle snapshot |
| --- | --: | --: | --: | --: | --: | --: |
| Before | 0 | 7,431 | 1,553 (2,652) | 1.07 (1.00-1.21) | | |
| After | 502,389,180 | 40,617 | 3,426 (6,315) | 1.22 (1.17-1.40) | 1.33 (1.24-1.43) | 1.33 (1.26-1.43) |
| Released | 0 | 7,648 | 4,566 (6,315) | | | |

95% of the old versions were gone 13 s after the last release. Meanwhile, under 2,000 operations a second of the mix, search p99 was
2.0 ms and fix p99 19 ms, against the yardstick's 1.2 and 19.

Three days of clock time run in the simulator, as `Pin.HoldsOneVersionOfEachFeatureForThreeDays`.

### Limits

- The 500 million versions are held by many pins. A single one has held 50 million. Both runs had one node.
- A snapshot's search also steps over the versions of its features that other pins hold. At ten of each it costs 1.1 to 1.2 times
  a live search, and more beyond that.
- A merge writes a new file, whose blocks are not cached. The first searches after heavy writing cost up to four times the figures above.
- None of these runs had a machine to itself.
