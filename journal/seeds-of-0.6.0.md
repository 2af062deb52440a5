# The seeds of 0.6.0

**Problem.** Few new seeds had been played during this version's redesigns. [testing.md](../docs/internals/testing.md#seeds-played) has the counts, and [open-bugs.md](open-bugs.md#found-by-seeds) what is not mended.

## Mended in the product

Each has a script that failed without its fix.

| Seed | Fault | Fix |
| --- | --- | --- |
| `--archive` 67001324 | **Loss.** A machine returned from an image that was older than a move. It shared no shard with the newcomer, so it did not ping it, and its vote came before anything could give it away. The newcomer led without the last commits | A host votes for a stranger only after an exchange of pings |
| `--pieces` 65000439 | **Wrong answer.** A colleague joined a road to its neighbour, and moved the vertices. The neighbour counted as drawn anew, so `"mine"` brought the road back beside it | A neighbour that has swallowed a road is not drawn anew |
| `--zones` 45; `--destroy` 71000553 | **Wrong answer.** `"mine"` landed a torn junction after a colleague's split or join | Mended with the other races of joints |
| `IdleOutvotedChild`, after elections changed | A router kept the route of an outvoted split. That named the right leader, so no call was slow and the leader never heard of it. Commits through that node got 429 | A router that hears of a later term at an earlier epoch tells that leader |
| 1326 at `e9b19a6c`; `--indexes` 62003208 | Writers waited for a slow follower's snapshots | [Two seconds at most](bugs/followers-needed-snapshot-after-snapshot.md) |
| `DatesUnderFaults` 35 | Dates were refused after two power cuts | [The catalogue's replicas gather the clocks](majority-time.md#a-start-in-which-the-catalogue-is-late) |

## Checks that were wrong

No second tester has checked these changes. Seven rules of pieces were broken afterwards, before the fourth change, and the checker still noticed each within four seeds. `newcomers-are-relatives` had no verdict within the eight minutes that it was given.

| Seed | It blamed | Now |
| --- | --- | --- |
| `--pieces` 62002803 | A `"mine"` that left a colleague's own value, where that neighbour was split between the answer and the landing | It is also judged by the map on which it was given, and must then leave the cell alone |
| 62003645 | The 422 for a revert of a revert of a parting, which is a parting | That is sent with `Varde-Parts`, and must land |
| `--pieces` 63004022 | The revert of a split with a fix, which had changed only the field since a colleague had made the same split | A fix is told by what it changed |
| `--pieces` 66000405, 66001619 | A revert that found its commit undone, which others redid before it landed | Such a cell may stay, if it had the wanted value at the revert's base |
| 68001409; `--projection` 68002325 | Two losses after an image with memory. After a power cut the simulator had given the image a random clock, here a later one, which [no node can tell](../docs/reference/fault-model.md#images-with-memory) | The image keeps its own clock |

`UnequalLags` and `OpenFullDisks` rested on a lucky placement and a lucky election. The first now seeks its seed, and the second plays twelve.

Of many seeds, `varde-sim` printed each one's first violation, and so reported the loss above as a wait. It now prints wrong answers first. Of the waits from before that, `--zones` 63002119, 68004545 and 68004549 and `--joints` 63001040 were not searched for other violations.
