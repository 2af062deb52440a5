# Huge commits

## The problem

One legal transaction of 450,000 points was parsed, planned, voted on, logged and applied in single turns. A small search beside it waited 1.05 s, live nodes were
twice taken for dead, and the coordinator reached 630 MB.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Slice each stage of one huge entry | A log is applied in order, so every fix in that shard would wait for the whole entry |
| Cut a shard's part into many, in one round of votes | Every entry is small. But searches of the area wait for the whole commit, no shard can split meanwhile, and each checkpoint holds all the rows |
| Store the rows first, and then land them | Chosen. A workspace's commit already appears at once and is folded in spare time, so a shard needed no new command |

The price is that each row is written twice. A transaction inside a workspace is staged too, and then delivered into the workspace's layers. Only its own editor waits for that.

No vote can check 450,000 versions, so they are read at one time and reviewed from then on. Starting again after each clash would never end beside steady fixes.
So only the changed features are written again, and after two such rounds a hold stops their other writers.

The body is cut between its writes, which needs only strings and brackets to be followed. One write that is too long for a slice is parsed on another thread.

## What went wrong

- A prepared landing did not keep writers from its premises, because no landing had had any. Nine of the first 300 seeds failed. A fifth of the seeds now stage commits of two or three writes.
- A delivery did not wait for a staged row whose outcome had yet to reach the shard, and one replica lost that row. About 9,000 seeds had passed before one showed it.
- The staged rows filled the memory for writes, the last commit was refused for that, and the client began again for ever. It now waits.
- A transaction's hold could outrank a workspace's by age, which broke the promise of the latter.
- Folding went by rows, and took no notice of memory. With features of 60 KB its turns took 166 ms, and fixes were refused. It now goes by effort and waits for room, and
  small writes are admitted for a quarter longer than bulky ones. We changed those together, with the size of look-ups.

## Can an acknowledged commit lack rows?

A draft of the script for `staged-rows-kept` seemed to lose acknowledged rows with the rule in force. That draft was not kept, so what it did is unknown, and we could
not make it happen again. The argument is this:

- Every row is newer than the staging's `since`. A shard drops a space only when its newest row is ten seconds below the horizon, and logs that horizon. So from then on
  `since` is that far below it too, and the shard refuses the last commit. Both halves of a split inherit the horizon, and a merge takes the larger.
- Between proposing a drop and applying it, the leader's own catalogue has that horizon. Its successor applies the drop before it votes.
- The coordinator chooses the voters by the boxes of all that it has staged, not by who has rows. A shard that has dropped them all still votes.
- From its vote until the outcome a leader drops nothing of that space, and from then on every replica folds before it drops. Backups fold first, and hold no staged row.

`testing/sim/tests/staging_test.cc` tries it. It holds up inserts, moves and deletions on up to five shards, for the map and for a workspace, at up to three steps, for up to 12 s each. Meanwhile clocks
leap, leaders die, and shards split and merge. All of 30,000 runs kept every row. With the rule off, 9 of 200 lost some. No run in 3,000 needed the logged horizon, as a new leader's catalogue was never that far behind.

A script can look as if it had lost rows: a search that is not answered counts as an empty one. Ours met that once in 10,000 runs, because messages that it had delayed still held up later ones.

## Figures

Three one-thread nodes, beside a small search and a small insert every 10 ms in another collection. Single runs on a shared machine at load averages of 13 to 30.

| Request | Its time | A bystander's longest wait | Before |
| --- | --- | --- | --- |
| 450,000 inserts | 2.1 s | 39 ms | 1.9 s; 1,063 ms |
| As many updates; deletes | 3.4 s; 2.9 s | 51 ms; 22 ms | Not run |
| The inserts in a workspace, twice | 3.4 s; 3.9 s | 130 ms; 51 ms | Not run |
| The inserts in another CRS | 3.9 s | 16 ms | Not run |
| A polygon of 2 million vertices: insert, patch, replace, delete | 0.9 s at most | 87 ms | Not run |

The peak for the first three together was 339 MB. Beside the mix at 3,000 operations a second, with `--memory 512MB` and load averages of 45 to 70:

| Case of `scripts/bench/neighbours.py` | Longest turn | Longest wait | Peak |
| --- | --- | --- | --- |
| Most points | 12 ms | 145 ms | 303 MB |
| Most updates, twice | 49; 12 ms | 463; 55 ms | 289 MB |
| Most bytes, before the last change above; after | 166; 10 ms | 2,490; 75 ms | 816; 525 MB |
| Most vertices | 18 ms | 83 ms | 714 MB |
| Most JSON, twice, before that change | 49; 39 ms | 463; 248 ms | 645 MB |

## What remains

A single feature is one entry. Each copy of it, into a message, the log or a memtable, takes a turn of up to 20 ms, and is not reserved. A commit just under the threshold
is voted on and applied in turns of some milliseconds.
