# The last check of the promises from outside

An independent tester (a model), who wrote none of Varde, recorded what clients sent and got back while nodes failed under load, and judged each reply against a map built from the commits.
The [method](independent-check.md) is the earlier one, with a new model for roads. The recorder is not kept in the repository.

The first record is of `783d1f08`. Merges of roads were mended after it, so there is a second, of `32f02f1b`.
Clusters had 4 to 8 real nodes and up to 626 shards, on one machine. Its load average was 60 to 145 on 32 cores, but some runs had eight cores to themselves.

**No acknowledged commit was lost, no refused write took effect, and no read was wrong, in either record.** Merges of roads gave four wrong results, of which one is open. Two runs broke promises about time.

## The records

| | `783d1f08` | `32f02f1b` |
| --- | --: | --: |
| Runs, and seconds under faults | 11; 1,720 | 6; 650 |
| Replies, without the floods' and the Python client's | 199,733 | 112,300 |
| Reads judged, and their features | 105,676; 2,079,136 | 60,446; 1,153,002 |
| Commits with the loads, and landed workspaces | 38,225; 1,035 | 28,312; 336 |
| Edits of roads that landed through the Python client | 2,915 | 4,522 |
| ... splits; joins; merged over a colleague's commit | 329; 324; 752 | 453; 485; 1,504 |
| Refused by joints; by references | 48; 18 | 137; 36 |
| Signs that followed a road; that were deleted or cleared | 381; 113 | 1,045; 211 |
| Kills of one or two nodes; planned stops | 51; 24 | 20; 12 |
| Pauses of nodes or threads | 81 | 24 |
| Reboots of one node; of all | 17; 41 | 24; 17 |
| ... that also dropped all unsynced writes | 36 | 20 |
| Wiped, rolled-back and full disks | 20; 1; 4 | 11; 2; 1 |
| Partitions; broken, one-way and lossy links | 27; 65 | 23; 28 |

The nodes' metrics show what was reached. They were sampled twice a second, so they are lower bounds.

| `varde_...` | `783d1f08` | `32f02f1b` |
| --- | --: | --: |
| `reader_searches_total` | 49,737 | 64,920 |
| `follower_searches_total` | 144,867 | 241,669 |
| `guest_searches_total` | 29,393 | 38,373 |
| `http_replies_total` with 429 | 35,912 | 15,577 |
| ... writes that were never repeated, and that the last map had to lack | 11,721 | 5,283 |
| `links_broken`, at most | 4 | 4 |
| `disk_reads_total` in the cold run | 490,144 | 184,574 |

The searches include those of an unjudged flood in the same place. A cold node had about 145 or 110 MB of live features, `--memory 32MB`, and its files dropped from the page cache all the time.
Its resident memory reached 288 MB. Its disk was a loop device, whose own file the machine may have cached.

## The promises

| Promise of the brief or the manual | Judged |
| --- | --- |
| An acknowledged commit survives crashes, power cuts, and a minority's empty, old or full disks | Yes. Not corrupt blocks or failed syncs |
| Commits, short and long, are serializable | Yes |
| A search, page, count, pin, feed, sync or checkout is one snapshot | Yes. Not backups |
| History, dates and reverts | Yes, with right clocks |
| A tile says what it shows | Those with a snapshot. Not overviews |
| A client sees its commits, never goes backwards, and lags by 250 ms at most | Yes. The worst lag was 139 ms |
| A refusal writes nothing, a retry applies once, and a change without a key is decided in 10 s | Yes |
| A conflict lists every clash, and nothing else | Yes. For pieces, only the outcome |
| A split loses no fix, and a join spreads none | Yes, for lines, stated or not, in transactions, workspaces and checkouts. Not polygons, imports or reverts. After "mine" or "theirs", only in part |
| Joints stay whole | Yes. Not `Varde-Parts` |
| No reference is an orphan. It follows joins, and cascades or clears | Yes, by id and by key. Not `refuse`, or what "mine" brings back |
| Defaults, and generated UUIDs, lengths, times and authors | Yes, in a projection. Not areas |
| Unique keys, rules of neighbours, and deleted collections | Yes |
| What lands is what was approved, and editors keep each other's work | Yes |
| No write goes beyond its author's areas | No |
| Answers come within 10 s, holds and a dead node's commits end in 10 s, and nothing fails 10 s after the last fault | Yes |
| A dead leader is replaced in 1.5 s; an overloaded node is not taken for dead; writers take turns; a shard without a majority names itself | No |
| Descriptions show every change of a collection | Yes |

Not played either: separate machines, the brief's scale, staged commits, upgrades, images with memory, overrides, wrong clocks, QGIS and GDAL.

## Breaches

The first four need no fault. Rehearsals just before `783d1f08` found them, and a script shows each.

| Breach | At `32f02f1b` |
| --- | --- |
| A join at a side road landed, and detached it, if both live roads there were deleted. An ordinary join did that after a colleague's split and "mine" | Mended |
| A is 70 and B is 50. A workspace sets B to 70, while a colleague sets A to 50 and joins them. "merge" undid their fix, uncontested. The first record has it once | Mended |
| A sync that repeated a colleague's split cleared the default in their piece | Mended |
| A checkout moves a road's end, while a colleague splits that stretch off and puts a sign on it. "mine" deletes their sign | **Open**, and a [known issue](../docs/reference/known-issues.md#losses) |
| First record, one run at a load average of about 130: four requests got 503 after 8 s, 10 to 15 s after the last fault. Six commits with receipts for the whole map, of 220 to 280 shards, took 14 to 16 s | Not traced. The same seed on eight free cores had none |
| Second record, the cold run, at a load average of about 75: six requests got 503 or 504 after 8 s, 11 to 14 s after the last fault. Replicas were being copied, and the disk was shared | Not traced. The same seed on eight free cores had none; that further run is not in the tables |

Three syncs of a checkout, on a street that colleagues changed several times a second, gave up after 31 to 39 s with "sync again". Two landings in a rehearsal got a 422 for a UUID after rival splits and "mine", which a script did not reproduce. None of these wrote anything.

The model of roads was itself wrong once. If a colleague makes the very same change, an answer to that clash ends it as a change, and a later value then stays. That excuse was added for workspaces in a rehearsal,
and for checkouts after the second record had one such case. `"mine"` for a shape also dropped a value of a colleague's piece seven times, which the manual allows.

## Does the checker notice?

A sound record was spoilt in 38 ways, such as a lost commit, a refused write that landed, a stale read, a doubled road, a torn joint, an orphan and a changed UUID. It noticed 35 in a short record.
The other three found nothing to spoil there, and were noticed in a longer one.

## The changed checks

The tester also read the changes to checks and tests from `83909016` to `32f02f1b`. It ran none of them, and did not read the new tests or `duets.cc` whole. None is looser without cause.

| Change | Verdict |
| --- | --- |
| The benchmark's families | Stricter, and right. It takes a fifth of the manual's metre for shared ground |
| The audit of the race: lost fixes, and commits that share a timestamp | Stricter. A fix that was given up on one piece is still excused if it is lost on all |
| Its three excuses: a new road along another, a stretch that a revert brought back, a sign that "mine" brings back | Looser or narrower, each as the manual says. The second trusts the server's listing, and never forgets a stretch |
| `network.cc`: "mine" is judged by the map of its answer; a revert may leave what it found undone | Looser, with cause. Both excuse only a cell that the commit left alone |
| A fix is told by what it changed | Slightly looser, with cause |
| No value is replaced unseen; no join at a side road | Stricter |
| `joints.cc`: the revert of a reverted parting sends `Varde-Parts` | Right. Nothing plays that revert without the header any more |
| `signage.cc` answers "mine" | New ground. If it cannot tell which deletion was undone, it looks only for orphans |
| `duets.cc`: a road that has its first shape again | Another outcome, still exact |
| A simulated image keeps its clock after a power cut | Narrower, with cause: a clock that is put forward is in the [fault model](../docs/reference/fault-model.md#images-with-memory) |
| `UnequalLags` searches for its seed | As strict, since it searches by the placement alone |
| `OpenFullDisks` plays 12 seeds; `SlumpTest`; `SwampedNode`; 8 reading threads in the test of a hung disk | As strict or stricter |
| Two expected failures of "mine" became tests | They now have history. Without it the bug remains, and only the deletion's is an expected failure |
| Steps that are now written once | The same assertions |

The guarantees did become weaker. A dead leader may take 4 s to replace among saturated nodes, a node with a small fraction of a core may be taken for dead, and a planned stop may cut requests off.
A read with a token may be older if its leader's clocks stood still, and more changes may count as clashes.
