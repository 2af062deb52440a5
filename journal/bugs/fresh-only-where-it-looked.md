# A later page by distance, or a rebase, lacked an acknowledged commit

- **Found by** an independent tester (a model), from recorded histories.
- **It showed** with two of five nodes cut off. A well was closed there, where time had leapt. A search by distance on the other side, without a token, showed it open on a later page. So did a workspace that was rebased there.
- **Cause.** The snapshot was fresh only for the shards that the first page, or the workspace's rows, needed. It was then used for all.
- **Fix.** A listing of conflicts asks every shard of the workspace's box, or of the map if it has none or a collection is projected, since a box in degrees says nothing of those. A first page cannot: it must answer while a far shard is down, and plain clients would ask every shard for their five nearest hydrants.
  So its cursor carries the wall clock's time. A later page asks its own shards for the present, works out how far cluster time can have been when the search began, and gets 410 if its answer differs there.
- **Tests.** `NearestAcross.ALaterPageDoesNotLackACommitFromBehindACut`, `NearestAcross.NorDoesTheBaseOfARebase` and `RebaseWithABox.*`.
- **Cost.** One more round for each such page. A leap just after the first page looks like one just before, so the 410 may be needless: it came in 4 of 150 seeds. The history checker excuses it, by its wording, on such pages
  of runs with faults. Listing the conflicts of a workspace without a box or beside a projected collection, and so refusing its commit, needs every shard, as opening it does.
- **Second fix.** At first a later page used its own node's wall clock, so a fast one hid a leap, and 100 ms were allowed for clocks that differ. Now the cursor names the first page's host, and a page at another node
  asks that host for its clock (`src/db/wall_clocks.h`). With one clock, the allowance is 1 ms and a 2,000th of the time since. `LaterPage.*` shows it. It costs such a page one more round trip, and up to 200 ms if that host is silent.
- **Left.** If that host does not answer, the page uses its own clock and 100 ms as before. A leap within the allowance or the page's own round trips goes unnoticed, as does one that is matched by a step of the first host's clock.
  Once a search has lasted a third of the recent window, it settles the question for all its pages with 100 ms, since any change on a busy map would otherwise keep it open until it expired.
- **Why something must be left.** Take two runs. In one, the far shard is ahead by d, and acknowledges a commit just before the first page. In the other, it commits just after the first page, having leapt by d meanwhile.
  The commit has the same timestamp in both, and only a measure of real time at both nodes tells them apart. Without one, the only bound on what was acknowledged when the search began is the present,
  which would end every such search of a busy map. The other way out is a first page that asks every shard, which could not answer while one is down. `OpenNearest.*` shows the silent host, and the needless 410.
