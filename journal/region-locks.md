# Region locks: their own structure, or timestamps on R-tree nodes

## The problem

A commit that must go into the past needs the newest read that its writes would have changed. Every search pays to leave
that mark, and few commits look at it. So the structure must be cheap to write, and precise enough to be worth reading.

## The two designs

**A queue of boxes** (`shard/vote/region_locks.h`). A search appends its box and time. A writer looks from the newest back,
and stops at the first lock that is too old to matter. After a second, or 1,024 locks, the oldest folds into a floor.
The plan was a lock R-tree; it became a queue when we saw that only the last few milliseconds are ever asked about.

**Timestamps on the store's own nodes** (granular locking). A granule is a leaf, or the part of a branch that its
children leave uncovered. A search stamps the granules that it touches, and a writer reads those that its old and new
boxes touch. It took four rules to keep stamps sound in the memtable's tree: both halves of a split inherit, the parent
inherits from a child that splits, a child that grows inherits from its parent, and a new root inherits from the old.
And our store is a set of immutable runs: stamps sit on the largest, and become a floor whenever a flush or merge
replaces it. Reads by id have no node to go to, so the queue stayed for them.

Commit `23a9872` has both: set `VARDE_TRIAL=node-locks`. It passed 200 fault seeds.

## Refusals, in the simulator

`varde-trial`, at that commit: 9,216 houses on a lattice over five shards. A search reads 100 of them. A fix reads nine,
waits, and changes one of the nine. Every design gets the same operations. Refused, of 5,000 fixes, for three seeds:

| Fixes a second | Read to commit | Searches a fix | Queue | Nodes | No locks: refuse every overwritten read |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 0 ms | 7.5 | 0, 0, 0 | 0, 1, 0 | 2, 1, 0 |
| 1,000 | 10 ms | 7.5 | 35, 37, 40 | 45, 56, 57 | 45, 55, 59 |
| 100 | 100 ms | 7.5 | 32, 36, 40 | 43, 53, 58 | 42, 54, 58 |
| 1,000 | 100 ms | 7.5 | 424, 424, 401 | 444, 453, 430 | 446, 454, 431 |
| 100 | 1,000 ms | 7.5 | 423, 422, 400 | 444, 452, 430 | 445, 454, 432 |
| 20 | 5,000 ms | 7.5 | 426, 431, 409 | 445, 453, 430 | 445, 455, 431 |
| 1,000 | 100 ms | 0 | 285, 243, 271 | 451, 441, 454 | 455, 444, 463 |

## Cost, on real processes

Three nodes a design on loopback, 1 million lean features, `varde bench` for 10 s, three runs. The clusters ran at the
same time with the same seeds, on a 32-vCPU VM that was **shared, at load averages of 29 to 45**. The nodes were mostly
idle, so rates per CPU-second are less than half of those at saturation, and the p99s mostly measure the neighbours. No
answer was wrong.

| Load | Design | Operations per CPU-second | Search p99, ms | Fix p99, ms | Refused |
| --- | --- | --- | --- | --- | --- |
| The mix, 3,000 a second | Queue | 2,540 / 3,529 / 2,778 | 31 / 508 / 3 | 69 / 893 / 7 | 0 / 6 / 0 |
|  | Nodes | 2,416 / 3,154 / 2,719 | 54 / 84 / 3 | 93 / 147 / 7 | 0 / 4 / 0 |
| The same, `--hot-city` | Queue | 2,602 / 2,824 / 2,906 | 9 / 4 / 50 | 15 / 8 / 79 | 0 / 0 / 0 |
|  | Nodes | 2,592 / 2,704 / 2,794 | 8 / 5 / 61 | 15 / 9 / 99 | 0 / 0 / 1 |
| `--hot-city`, half fixes, 2,000 a second | Queue | 1,845 / 1,977 / 2,049 | 21 / 12 / 63 | 34 / 21 / 98 | 2 / 1 / 2 |
|  | Nodes | 1,897 / 1,903 / 1,972 | 21 / 15 / 59 | 35 / 27 / 100 | 1 / 1 / 1 |

Each run has about 3,500 fixes, or 10,000 in the last load. In a profile of the mix, `RegionLocks::record` was 0.2% of
all CPU.

## The choice: the queue

Node stamps refuse almost exactly as many fixes as having no locks at all. Our explanation: a fix is only in trouble
because a neighbour changed something in its box. That neighbour read its own box at its commit, and one leaf nearly
always holds both. So the very transaction that closes the window from above stamps the leaf that closes it from below.

Nodes were also slower in eight pairs of nine, by 4% in the middle one. That overstates their cost: stamping was a
second descent, and could ride on the search's. At best that saves the queue's 0.2%.

## Not measured

Blocking locks on nodes, as in the literature. A day-long edit would hold them for a day.
