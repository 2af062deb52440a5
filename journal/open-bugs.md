# Open bugs

[known-issues.md](../docs/reference/known-issues.md) lists every open bug that users can meet. This page has what is known of their causes, and the checks that are weaker than they should be.
[waits-that-stay.md](waits-that-stay.md), [what-no-node-can-tell.md](what-no-node-can-tell.md) and [clashes-that-stay-inexact.md](clashes-that-stay-inexact.md) argue the cases that were tried and left.

## Found by independent testers (models)

- **A merge in QGIS that keeps the other feature's unique key stays half done.**
  QGIS sends the shape, the values and the deletion apart, and stops when the values get 422. Its first request equals a sound one.
  Test: `test_a_merge_that_keeps_the_others_key_is_not_left_half_done`.
- **A QGIS layer whose node restarts between two pages keeps only the first pages,** and "Save as" succeeds with them.
  QGIS's own cache takes a failed download for a finished one.
  Test: `test_a_layer_that_lost_a_page_is_saved_whole_or_not_at_all`.

## Traced, and left

- **`"mine"` after a colleague's parting of the same end needs no token** (`varde-sim --pieces --joints --seed 71002258`, one in 600). No ends that meet on the live map come apart. It is mended by noting a line's ends at a parting too, in `Junctions::is_recut` ([the patch](joints-parting.patch)). Those further writes make `--zones --seed 45` meet [the wait after a zone's loss](#found-by-seeds), so that has to be mended first.
- In seed 71002585 there, a transaction got 504 with no fault, while its shard waited for a snapshot. The cause was not followed further.
- Seed 68000871 there blames a revert for a value that reached a cell which a join had taken in. That cell's road had the same value in the revert's base, so the manual has it merge. The checker knows only the cell's last value before the join.
- In seed 68000686 there, a slow deletion under `clear` got a needless 422 for a sign that had come and then gone to another road meanwhile. The cause was not followed further.
- `varde-sim --seed 32010171` at 6a8d561d: with no fault, a write in a workspace gets 429 because a node is behind on a shard. Its cause was not followed further.
- `--indexes --seed 32015473` there blames a right 410. The feed began at a snapshot that was 2.08 s old in a window of 2 s, and the check counts from its search, 95 ms later.
- A revert of 2,500 features under a brownout took over 10 s in one seed. It was making progress, which the manual allows and the checker does not.
- A single replica used 46 MB of disk after 8,000 small commits. By reading, each lone commit is followed by a 4 KB block of the log, which has a fixed size.
- The limit on long lists of grants admits 9,900 groups of 16 KB. A node then took 1 GB, and fixes stalled for about a second.

## Wrong answers found by seeds

They replay with the source of `32f02f1b`, and a reviewer (a model) has traced them. The first three came from rules that [are gone](doubts.md), and were not replayed, since the workload has changed. 80200490 and 80201892 were the checker's fault. 80200397 is the open case of a parting.

| Seed | What the checker says |
| --- | --- |
| `--archive` 80300848 | A road was split, and a neighbour then took a cell from the new piece. `"mine"` gave the road its whole length back and left the neighbour as it was, so that cell is doubled. That is surely the product's |
| `--archive` 80301199 | `"mine"` undid a colleague's change, after a sync had joined two roads of which it made other pieces |
| `--pieces --joints` 80200909 | A road's border moved twice, and `"mine"` did not give its value to the cells that had passed to the neighbour |
| `--pieces --joints` 80200490 | A revert left the value that a later `"mine"` had spread over a joined road |
| `--pieces --joints` 80200397 | `"mine"` tore a junction after a parting and a split. It looks like the known case of a parting |
| `--pieces --joints` 80201892 | A fix in a workspace attached a road to a junction that had gone |

## Found by seeds

All are waits or refusals. Seeds from 70,000,000 to 72,999,999 replay with the source of `783d1f08`, and the earlier ones were played before it.

| Seeds | What happens |
| --- | --- |
| `--zones` 70000913, 70000915, 71000910, and others: about one such seed in 100 | A pin takes over 5 s after a zone is lost, or gets 429. The nodes have 128 KiB or 1 MiB, and their disks cannot keep up. Dozens of snapshots are under way. In 63002119, which was traced furthest, new leaders had dropped their logs, so a survivor that was one entry behind needed one. Most of these seeds have the side shows of joints. Three of four also fail without the leader's two seconds of patience |
| `--zones` 61004521, 70000908 | Replicas have not spread after two minutes. In the first, a zone's only node had to hold all 31 shards in 128 KiB. Each snapshot took seconds, and its leader had by then dropped what followed |
| `--rules` 71000707 | A founder's whole machine returned from its days alone, and split a shard by itself. When it had met its peers, that shard stayed in the routes, and searches got 503 until the seed ended. Why it was not given up is not traced |
| `--joints` 63001040 | After a burst of splits, 20 pieces each counted their parent's megabyte of unsaved rows, so a write got 429 with no fault. Test: `OpenSplits.*` |
| `--rules` 65000728 | A page of a restore was unanswered after 10 s. By reading, the wait for the catalogue and the writing each have a deadline of their own |
| `--joints` 66001005 | A count was unanswered after 10 s, under many faults. Not traced |
| `--pieces` 73006512 and `--joints` 73012816, at `acba105b` | With 128 KiB and slow disks, landings, a rebase and pages of a backup were unanswered after 10 s. Not traced further |
| `--joints` 73013812 at `acba105b` | Beside a slow processor, a node with 128 KiB refused a pin with 429 for too long. That is the symptom of seed 1326, after its fix. Whether kept logs are again the cause is not traced |
| 80103158, 80105503, `--pieces --joints` 80201457 and `--indexes` 80401461, at `32f02f1b` | Two commits were unanswered after 10 s. With no fault, a lone catalogue gave 503, and a write got 429. Not traced |
| `--projection` 80601329 and `--pieces --joints` 80201811 and 80203111, there | A turn took more than the simulator allows. Not traced |
| `--pieces --joints` 80201986 and 80202852, and `--rules` 80501829, there | Beside slow processors, a pin got 429 or no answer. Not traced |
| `--zones` 80900111, 80900137 and 80900179, there | A request timed out without a zone, like those of the first row |
| `--joints` 61007013 | The turn that applied a merge took over the simulator's 25 ms. A merge is applied whole, and may have 8 MB on a quiet host |

## Seen, and not traced

- `varde-sim --pieces --joints --seed 118` once aborted at the check of a merge's epoch in `ShardState`, among faults with old disks and machines. That was on a working tree near `756bf5f9`, and it has not shown since.
- Seed 341 at `f7ba3659` left a rebase unanswered after 10 s, and `--long-lived` 2445 at `b5ab6a9d` failed the check of a cache's memory. Later commits shifted both.
- After a zone's loss, timeouts fell from 4 in 130 `--zones` seeds to none in 300, but seed 118 then had one ("no snapshot is ready"), and the replicas of 45 and 214 have each once failed to spread.
- Under cold overload, none of 30 fixes of features of 3 MB landed, where 11 of 34 did in 0.6.0. That was one run, before the turns of the cache's line were shortened.
- A node that had just logged "serving" once answered `/metrics` with something else, on a crowded machine. The test of the certificates' expiry now waits for it.
- Leads of independent testers (models): a revert of a join gets a needless 422 for a sign after a colleague has split the road again. `db.mirror` refuses a box from 170 to 190. A save of the plugin that merges and then splits roads with `cascade` signs is refused with no answer offered. The map page sends no `Varde-Seen` in a workspace. `--step 5m` makes `VardeArchiveBehind` go pending on a sound archive.
- A simulated node at a fifth of the speed answers about 320 searches a second from 50 clients. When 200 arrive together and resend at once, it answers next to none for 6 s, and then recovers (`OpenSaturated.AllAtOnceASlowNodeKeepsItsPeak`).
- One run gave a single 503, "no majority without it", as splits began beside one full disk.
- By reading: a GDAL layer whose types could not be recorded has its later values checked only at the node that opened it. GDAL within QGIS is refused a page with a text id if its ids are FIDs, which leaves a part of the layer.
- After a lost merge, a returned node still had three replicas to catch up after 40 s.
- A count with a filter of 15,000 terms over 3,000 features at one place took 13 s, against 4.5 s before piles were counted in parts.
- With 10 ms of latency, a staged transaction got 429 at six tries in a row while four clients patched its features without a pause.
- Writes stalled for 18 s after a cut healed, with one corrupt node, 8 MB of memory and shared cores.
- A sole replica stayed on a failing disk for about 30 s beside two sound nodes.
- One transaction got 504 after 17.5 s, on 460 shards with read errors at all nodes.
- By reading: bases that were never finished stay until they expire, and so may fill a tight destination before a later one is finished.
- While a shard waits for a dead node after missed splits, `varde status` can blame a reboot, and advise `trust-disk`. A node that is cut off may also count its inquiry as made, and not ask again.
- 128 cheap counts of a pile at once break the simulator's limit of 25 ms a turn, and 32 do not. So did 1,200 fixes of one feature that a shard without a majority held up.
- In two simulated crowds of such fixes, none got the 429 that blames other commits, so that known issue has no test.
- By reading: a check that ends just before 18 s of a planned stop may leave its commit no time.
- By reading: once an owner has removed every editor, and no change names one, the map page takes all pieces of a split line for the owner's.
- A workspace with both an orphan and a torn junction reports only the orphan at first.
- A lone node of four threads, whose disk was saturated, moved shards of 100 MB between them. Moves for a slow leader no longer do that, but those for saturation may.

## Checks that are weaker than they should be

- `TornInAnUpgrade.*` and two cases of `RecoveryInAnUpgrade` mostly ask a simulated old node that runs the new override, which no release does.
- The gate before a copy is destroyed is not in the model.
- Ordinary seeds fail no single read of a data file. Only `BadFold.*` does.

## Promises that have weakened

An independent tester (a model) listed those that were stronger at d5404c2c. The last four rows are newer. Each is stated in the manual, and is a known issue where the stronger one could be kept.

| Promise | Could the stronger one be kept? |
| --- | --- |
| A planned stop fails no request | Yes, by waiting longer or passing the work on. `OpenLongReview` |
| Later pages and snapshots at followers | Yes, with grants that carry the collections' deletions. `OpenFollowers` |
| Exact clashes | For a read by id with many names, yes: `test_a_receipt_of_many_named_fields_stands_after_another_has_changed`. Too intricate a change, and a sync's huge list, meet bounds on work and memory |
| A cursor's life | Only with a bound other than the number of pins. Listed. `Cursors.*` test the present one |
| Imports of more GML | Yes: `test_open_gml.py`. The TopoJSON and JSON-FG files that are now refused used to lose features or geometries |
| `trust-disk` beside an unknown node; dates | Listed, but [no node can tell](what-no-node-can-tell.md) |
| An answer, or an unkeyed change's outcome, within 10 s | Only by refusing large counts, checks, reviews and reverts that now succeed |
| A keyed refusal is final; keys for every change | No: a 401 has no account to record it under. A second override or restore undoes nothing |
| The list for GIS clients without the catalogue | No: after that power cut, the only other answer is a list that lacks a collection |
| Bodies of 64 MiB; a revert's clashes; an overrun's 504 | These are bounds or more exact rules, and are meant |
| A dead leader is replaced within 1.5 s | Yes, if a saturated host could always ping in time. `OpenLeaderDeath` |
| A suspended machine votes at once | No: it looks like [an old image](images-with-memory.md) |
| With a token, only a follower's answer may be 250 ms old | Yes, at the price of searching a shard on one thread. `Varde-Read: leader` still does that |
| A request starts within 2 s | Only one that asks for low priority waits longer |
