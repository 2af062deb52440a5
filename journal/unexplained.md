# Trying again what was seen once

All runs are of real processes on one 32-core machine, which others kept at a load average of 25 to 70. The first three are at `f1345c4`.

| Suspicion | What was run | Result |
| --- | --- | --- |
| [A huge commit loses staged rows](huge-commits.md) | 45 minutes on five nodes and two cores, with shards of 1,500 features and a recent window of 4 or 10 s. Two clients inserted, moved or deleted 9,000 points at a time with retry keys, three times in ten through a workspace, and compared the whole collection with their model after each. One or two nodes were killed 193 times, and paused 167 times for 0.5 to 14 s | 3,186 commits, none refused or wrong |
| [34 rejected answers](final-refusals.md) | Four runs of `varde bench --rate 5000 --seconds 150 --edits 120 --edit-seconds 5 --edit-size 100 --contested 0.8 --samples 1000`, on 120 nodes that shared three cores, with 600,000 features. In two, four nodes were frozen for 2 s of every 3 | Overloaded, as intended. 237,365 answers, 1.46 million writes and 12,194 landings, none wrong |
| [A shard without a leader during a load](scale.md#open) | 191 runs of `varde generate --features 300k --threads 4`, on one or three nodes of four threads, with shards of 500, 3,000 or 20,000 features and a recent window of 5 s or 5 minutes | The slowest took 8 s. Not reproduced, and no cause is known |
| [Sound nodes counted as down](scale.md) | 200 nodes in three zones, under 300 operations a second. The zone of the catalogue's leader was cut off for 10, 45 and 70 s | See below |
| A node that is too old dies | The program of 0.2.0 on an old image | [Reproduced and fixed](bugs/too-old-node-dies.md) |
| Rolling restarts stall the C++ client | `scripts/bench/rolling_restart.py --features 300k --seconds 120`: three nodes on two cores at 4,000 a second, and on one core at 3,000 | See below |

**Nodes counted as down.** A new leader of the catalogue has heard nobody. It showed 0 nodes as up, then 54, and all 133 that it could reach after 5 s. After each cut had healed, all 200 were up within 3 to 8 s.
That would explain 81 of 981, if the leader had just changed there. No operation failed. Placement waits for the grace period whatever the status says, so only the status was wrong. It now says of such a node that the catalogue has yet to hear from it.

**Rolling restarts.** With room to spare, 19 rounds failed none of 479,573 operations, and the slowest search or fix took 1.5 s. Saturated, the nodes completed 2,769 of the 3,000 a second, so the client's queue grew, and the slowest took 45 s.
One operation [failed](bugs/patience-spent-in-the-queue.md), and none with 504. The client keeps as few as two requests under way to a node that takes over 80 ms, so a backlog drains slowly. That was left as it is.

## Other leads

| Lead | Result under `--memory 256MB` |
| --- | --- |
| A box in another CRS beside 200 lines of 2,000 vertices; `near=0,90` over 2,000 long lines | Answered in under 0.1 s and in 4.9 s. `/health` waited 0.02 s at most |
| Deleting 8,000 country-wide polygons | 413 on 300 shards. On 100 it took 2.1 s and 260 MB, and `/health` waited 0.6 s |
| `noOverlap` over 100,000 points at one position | Still checking after 60 s, since it met every pair. [Fixed](bugs/pile-compared-in-pairs.md) |
