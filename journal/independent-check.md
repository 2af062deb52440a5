# Checking the promises from outside

## The problem

`testing/check` shares authors, types and assumptions with the system that it checks. So a second recorder and checker were written in Python, by a model that
had not written the system, from the user docs and the HTTP interface. They use nothing of `testing/check`, and are not kept in the repository.

## Method

Each node was a real process in a network namespace of its own. Some 30 to 65 clients, each with its own session, recorded what they sent and saw.
The checker built the map from the clients' writes and the timestamps that they were given, and compared every answer with it.
Only the outcome of an unanswered request without a key was taken from the change feed.

| Promise | What was compared |
| --- | --- |
| Durable | A full read after all nodes were killed, and a restored backup, against the model |
| Serializable | Each receipt, `ifMatch` and workspace read, at the commit. Commits that share a timestamp must form no cycle. Write-skew pairs were also sent into the past |
| One snapshot | Searches over all pages, at leaders, followers and pins, and in workspaces; ETags, counts, and nearest points by `pyproj` |
| Sessions | No snapshot below the token; without one, no acknowledged or seen change missing |
| Retries | Repeats, also simultaneous ones, give the first result. A refusal leaves nothing |
| Conflicts | Each clash has a cause, none is missing, and `base` and `theirs` are right |
| Feed, history, revert, review | Each listing, with authors and approvers |
| Rules and approval | No overlap or crossing after any commit, also while rules are switched on. What lands is what was shown |
| Deleting | No feature, receipt or workspace edit of a collection reaches its successor |
| Locks | While one node is killed, frozen or cut off for 20 s, no 503 or 504 at the others after 10 s |

To show that it can fail, a sound record was spoilt in 18 ways, such as a lost write, a phantom, a stale session read, a half-applied commit and an overlap.
Each was reported under the right name.

## Runs

There were 23 runs of 50 to 150 s, from `8942548` to `d4a9420`, on 5 to 12 nodes with three or five replicas. Approval was on in one, before it was merged.
The 32-core machine was shared, with a load average of 20 to 70.

| | Count |
| --- | --: |
| Requests | 1,098,966 |
| Commits | 201,383 |
| Of those: workspaces, reverts, approved, staged with 9,000 writes | 5,108; 2,015; 75; 129 |
| Keyed commits that were in doubt and then settled | 4,947 |
| Reads | 428,375 |
| Kills, restarts in turn, and kills of all nodes | 65; 23; 28 |
| Freezes, slow nodes, thin links, overloads | 36; 26; 18; 9 |
| Partitions: plain, one-way, flapping | 27; 28; 33 |
| Disks replaced, rolled back, corrupted | 19; 29; 20 |
| Splits, drains, wrong clocks | 36; 23; 17 |
| A node away for 20 s | 21 |

While a node was away, commits across many shards paused for at most 5.8 s, and for at most 3 s in most runs.

## Found

No commit of features was lost, torn or out of order, and no search gave a wrong answer.

| Finding | Cause | State |
| --- | --- | --- |
| A node that had been cut off for a second acknowledged a `PATCH` of `noOverlap` or `historySeconds` that it never applied. Overlaps were then committed | It compared the request with its cached collection, and saw no change | Reproduced 6 times of 6 at `a7691ce`, and fixed in `b79a0d7` |
| A 409 for several receipts listed clashes of different moments | Each receipt was read again at its own time | Fixed in `d6bc9ca` |
| A search that was over a second old when its collection was deleted got 503, with no fault | The node had no time left to try again | Seen up to `dfa16d5`, and not since |
| Killed tries of a staged commit made 452 shards of 89, at 400 features a shard. With over 1,100 shards and starved cores, its repeats got 503 or 504 for a minute after the last fault | Abandoned rows count towards a split until the recent window has passed | Open |
| On saturated nodes, a transaction with 37 receipts got 503 after 8 s, 11 s after the last fault. Others with over 20 outlasted their clients' patience for 90 s | Probably that receipts are read again one after another | Open |

The checker's own wrong guesses: a revert's listing has the present as its base, a receipt covers filtered fields, a write that changes nothing
may still make a version, and after a rebase a search by distance keeps its circle.

## Left out

Power cuts that drop unsynced writes, full disks, upgrades, projected collections, slanted geometry, the binary encoding, `track` limits, workspaces with a `bbox`,
`"merge"` answers, and the workspaces and pins in a restored backup. A crashed client's hold was only seen not to fail other requests; its end was not timed.

## 0.4.0

A model that wrote none of the product made a new recorder and checker from the brief and the manual. They are not kept in the repository either.
Nodes were real processes with their data on the disk: 3 to 12 nodes of one to four threads, with three or five replicas, with and without TLS and accounts.
A run had 5 to 36 clients and 50 to 150 s of faults, mostly on four cores of a machine whose load average was over 50. So the load was light: about 200 requests a second, and 1,200 in one run.

### Promises

The map is built from the clients' acknowledged writes. Only the outcome of an unanswered write without a key is taken from the server.

| Promise | What was compared |
| --- | --- |
| Durable, serializable, one snapshot, sessions, retries | As above, with searches of the past and a cause for each refusal |
| Plain clients' reads | At any node and thread, without a token: no commit missing that was acknowledged to anyone, or seen before. No reply was a redirect |
| Indexes | Searches, counts and write skew by value, list and prefix, while indexes come and go |
| Unique keys | No key twice after any commit, a staged one included. Of a new key and a racing duplicate, just one succeeds |
| Tiles | A detailed tile, also after a 304, has its snapshot's features. An overview has every commit up to its timestamp, and no mark without a cause |
| Grants and areas | The old and new version of each write touch the area, while others move the features. Hidden collections stay hidden |
| Tokens | No node accepts one that has expired, or whose revocation, replacement or loss of a grant all had confirmed |
| Pins | They outlast a window of 20 to 30 s, name their owner, and no other editor can renew or release them |
| Shared workspaces | Each editor sees the other's writes and cannot overwrite them unseen. Clashes, authors and approval are right |
| Offline sync | The copy equals its snapshot, and no colleague's change is lost. After `varde sync` is killed, each edit is once in the map and in the GeoPackage |
| Archive and backup | A restore at a random commit, of everything or one collection, has that map, with pins, a workspace, history and retry keys |
| Delete and undelete | No node serves a deleted collection. It returns with every write that raced the deletion, its ETags and its key |
| Feed and history | Every listing |
| Locks and progress | No 503 or 504 from 10 s after the last fault, nor at the other nodes from 10 s into one node's outage |

Records were doctored in 23 ways, such as a lost commit, a stale plain read, a key twice and a write beyond an area. Each was reported under the right name, at `def6f6ce` and at `b81a2411`.

### Runs

| | `def6f6ce` to `e09184d9` | `b81a2411`, on new seeds |
| --- | --: | --: |
| Runs | 15 | 3 |
| Requests | 433,734 | 69,383 |
| Of those, unanswered, 503 or 504 | 34,737 | 6,823 |
| Commits | 42,324 | 6,885 |
| Of those: workspaces, syncs, repeated until known | 1,000; 2,300; 5,215 | 113; 592; 857 |
| Reads | 247,728 | 32,999 |
| Detailed tiles, overviews | 16,284; 2,816 | 3,500; 309 |
| Faults | 328 | 46 |
| Kills of one or two nodes, kills or reboots of all, orderly stops | 63; 31; 31 | 8; 6; 3 |
| Pauses, partitions | 52; 115 | 11; 13 |
| Disks emptied, rolled back | 26; 10 | 2; 3 |
| Splits, merges and moves that a poll saw | 1,850; 144; 4,498 | 166; 1; 456 |
| Restores killed, `varde sync` killed | 70; 145 | 16; 0 |
| Runs with `varde check` beside them, and its requests. It found nothing | 7; 46,104 | 3; 16,373 |

Two more runs on new seeds at `e4e78e18`, with 49,247 requests, 5,151 commits and 27 faults, broke no promise, by this checker or by `varde check`.

### Found

No acknowledged commit was lost, torn or out of order, and no search was wrong. The last five runs broke no promise. An overview lagged by 36 s at most.

| Finding | Cause | State |
| --- | --- | --- |
| **A rolling upgrade from 0.3.0 stalled.** Upgraded nodes counted as down for a minute or more, in three runs of three | Since `48db8547` a busy node's heartbeat had a field of format 4, which an old leader cannot read | Fixed in `b7d872f5`, and the upgrade then passed |
| An overview lacked points just north or west of a seam. Two runs showed it, and then 20 of 56 chosen points | Probably their rounding onto the tile's edge | Fixed in `41346957`; all 56 are drawn |
| A restore that was killed just as it ended was refused when run again, as if the cluster had other data. In the reproduction its count was right | A finished restore was not told from another's | The message was changed in `4e340131`. Not tried again |
| While the shard off the map has no majority, GDAL gets 503 for a box that a plain search can read. The manual promises that read | Not traced | Open, and listed as a known issue. `def6f6ce` has it too |

The tester first blamed the stalled upgrade on a crowded machine, and lost ten minutes. Only printing what `varde status` said showed the nodes as down.

One of the 15 runs had the lowest priority on saturated cores, and hundreds of shards. It made 217 commits, and 68 times missed the promise of progress. Clients gave up on commits in doubt, so its last read differed from the model in 7 features;
the four that were looked at had those commits. The same seed passed on four cores at normal priority. Four more runs are not counted, since the recorder itself failed.

### Upgrades, old data and earlier bugs

`varde bench` ran at 1,500 operations a second on 300,000 features while each node went from the real 0.3.0 to 0.4.0. Both runs missed the latency gates on these cores.

| Build | Nodes | Client | Failed | Answers checked | Wrong | Search p99 |
| --- | --- | --- | --: | --: | --: | --: |
| `def6f6ce` | 3 | 0.3.0 | 0 | 26,889 | 0 | 44 ms |
| Just after `b7d872f5` | 5, with TLS | 0.4.0 | 0 | 40,870 | 0 | 147 ms |

`tests/upgrade/test_kept_*.py` open a node, a killed cluster and a backup of each of 0.1.0, 0.2.0 and 0.3.0. All 19 passed at `def6f6ce` and at `b81a2411`.
Of the tests of `make test-qgis`, 104 passed and 15 failed as expected, at both.

Of earlier testers' 161 scripts, 150 held at `def6f6ce`. The other 11:

| Script | What is wrong | When that is put right |
| --- | --- | --- |
| agency/1 | QGIS | |
| agency/4, outside/5, outside/11 | The script has the manual's former recipe: for a mirror, `/health`, and nginx without keys | They hold |
| disks/14 | The script does not purge the collection that it deletes | It holds |
| operator/3, operator/14 | The script waits for the former requests of a restore, or files of a backup | They hold |
| outside/1 | The script does not expect the documented 503, which names the missing grid | It holds, and ends there |
| edits/19 | It needs 0.1.0's program | It holds |
| load/1, load/3 | Probably the crowded machine. One could not make its load; in the other 1 request of 160 got 429, and 11 took over 0.5 s | Each held twice at normal priority |

At `b81a2411`, at low priority under a load average of 100, 148 held. Those above failed again, except edits/19; in load/3, 4 requests got 429 and 51 took over 0.5 s.
clients/26, core/8 and edits/21 could not set up, and held at normal priority. agency/7 failed, and there the product is wrong: it is the last finding above, and shows only if the dead nodes hold the shard off the map.

### Not covered

Power cuts that drop unsynced writes, full or corrupt disks, wrong clocks, overrides, separate machines and overload. Sign-on, buckets, rules about geometry, and lines and polygons in overviews.
The new checker has only points and straight lines, in degrees. Reverts, merges, projections and the binary encoding had one run of an earlier tester's checker, with 1,681 commits and 20 faults, which found nothing.
