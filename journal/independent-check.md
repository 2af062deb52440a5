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
