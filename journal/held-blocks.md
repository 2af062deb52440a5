# Who holds a block

A reader that misses blocks fetches them and tries again, so they must stay cached until it has succeeded. Requests each had a holder of their own. All else that a store did shared one, which a timer released.
[What that did](bugs/held-blocks-had-no-owner.md) was a cache of three to ten times its budget, and an eviction that walked all held blocks after each miss.

| Option | |
| --- | --- |
| Release the shared holder after each command | Not built. Folds, splits and readers would release each other's blocks, and nothing bounds 300 stores together |
| A holder for each piece of work, and no bound | With the bound switched off, five of eight simulated runs at 128 KiB kept more than their whole memory cached |
| Holders wait for room | Not built. A vote that holds blocks may wait for a command that waits for room |
| **The cache takes the oldest holds back, and a reader that then misses one joins a line, whose first loses nothing** | Built. Nobody waits unless it has been seen to go round in circles |

A holder's own limit still doubles when it misses what it has let go, but only within one step. `advance()` ends a step, and a walk, a fold and a fetch call it for each row.
Held blocks that eviction meets go to a list of their own, and return together once a quarter as much has been let go, since a block does not know its ancestors.

## Results

Three nodes with `--memory 64MB`, on a machine with a load of 20 to 35. The first column is the tester's.

| | Before | After |
| --- | --- | --- |
| 300 cold fixes a second: p50 at first and after 60 s | 5 and 248 ms | 2 and 2 ms |
| Its cache, of 32 MB | 103 MB | 32 MB |
| 17 cold shards become 305: cache, and the node | 349 and 484 MB | 40 and 197 MB |

The parts were not timed one by one. These runs had a bound of half of the budget.

## What went wrong

- The first in line kept its place for 0.1 to 0.2 s after its last fetch. Votes often rest there, so the line crawled on hosts with a cache of 64 KB, and 8 of 110 seeds of pieces and joints stalled without a fault.
  It now loses its place after three looks, a millisecond apart. That mended seven of the eight. The bound then went from half to three quarters.
- A slower vote showed that [opening a workspace took slowness for a lost base](bugs/a-slow-vote-failed-an-opening.md).
