# A later page by distance, or a rebase, lacked an acknowledged commit

- **Found by** an independent tester (a model), from recorded histories.
- **It showed** with two of five nodes cut off. A well was closed there, where time had leapt. A search by distance on the other side, without a token, showed it open on a later page. So did a workspace that was rebased there.
- **Cause.** The snapshot was fresh only for the shards that the first page, or the workspace's rows, needed. It was then used for all.
- **Fix.** A listing of conflicts asks every shard of the workspace's box, or of the map if it has none or a collection is projected, since a box in degrees says nothing of those. A first page cannot: it must answer while a far shard is down, and plain clients would ask every shard for their five nearest hydrants.
  So its cursor carries the wall clock's time. A later page asks its own shards for the present, works out how far cluster time can have been when the search began, and gets 410 if its answer differs there.
- **Tests.** `NearestAcross.ALaterPageDoesNotLackACommitFromBehindACut`, `NearestAcross.NorDoesTheBaseOfARebase` and `RebaseWithABox.*`.
- **Cost.** One more round for each such page. A leap just after the first page looks like one just before, so the 410 may be needless: it came in 4 of 150 seeds. The history checker excuses it, by its wording, on such pages
  of runs with faults. Listing the conflicts of a workspace without a box or beside a projected collection, and so refusing its commit, needs every shard, as opening it does.
- **Left.** A leap of under 100 ms is not noticed, nor one that is hidden by a later page's node having its wall clock as far ahead. Without clocks, the only bound on what was acknowledged when the search began is the present, which would end every such search of a busy map. `OpenNearest.*` shows both, and the needless 410.
