# Open bugs from the testing of 0.5.0

The README lists every open bug that users can meet. This page has what is known of their causes, and the checks that are weaker than they should be.
[waits-that-stay.md](waits-that-stay.md), [what-no-node-can-tell.md](what-no-node-can-tell.md) and [clashes-that-stay-inexact.md](clashes-that-stay-inexact.md) argue the cases that were tried and left.

## Found by independent testers (models)

- **A merge in QGIS that keeps the other feature's unique key stays half done.**
  QGIS sends the shape, the values and the deletion apart, and stops when the values get 422. Its first request equals a sound one.
  Test: `test_a_merge_that_keeps_the_others_key_is_not_left_half_done`.
- **A QGIS layer whose node restarts between two pages keeps only the first pages,** and "Save as" succeeds with them.
  QGIS's own cache takes a failed download for a finished one.
  Test: `test_a_layer_that_lost_a_page_is_saved_whole_or_not_at_all`.
- **Two kinds of collection cannot return under their own names.** `find_lines` (`src/api/admin/arrivals.cc`) knows no cycle of `notCrossedBy`, and `name_of_lines` finds a tombstone only by its lineage's first number.
  Both came with the fix that keeps that rule from being dropped silently. Test of the first: `test_collections_that_name_each_other_are_restored`.
- **A second copy of an export can pass unnoticed.** `follow_absences` finds an addition that was made with `--allow-duplicates` only by its exact content.
- **Tiles and searches read an invalid polygon differently.** A search takes what lies in the outline and in no hole. GEOS's repair makes an outline of a hole that lies outside, and clipping pairs the crossings of all rings.
  Test: `test_a_hole_outside_its_outline_is_drawn_as_a_search_reads_it`.

## Seen, and not traced

- A single replica used 46 MB of disk after 8,000 small commits, against 8 MB before its commits waited for a later block.
- One run gave a single 503, "no majority without it", as splits began beside one full disk.
- A feed over one feature with 60,000 versions took 20 s, before look-ups by time were mended.
- GeoJSON that is edited in QGIS drops respelled times, such as `8:00` to `08:00`.
- By reading: GDAL within QGIS can get 409 when a workspace's first id changes its kind, which could leave a part of a layer. A GDAL layer's later values go unchecked if its types could not be recorded.
- A new archive in an emptied folder takes the stopped one's terms, and `archive start` does not say so.
- A count with a filter of 15,000 terms over 3,000 features at one place took 13 s, against 4.5 s before piles were counted in parts.
- `varde-sim --indexes --seed 23002260` at 51eec3c5: a workspace's commit stood still, although no other editor had a hold. Two tries of it were racing.
  There `--rules --seed 24002035` gets 503 for a history with no fault ("the nodes' clocks keep changing"), and `--archive --seed 24003989` gets 410 for a later page by distance.
- The limit on all long lists of grants is summed anew for each account (`api/auth/room_for_rights.cc`). A script that makes 40,000 accounts with 70 names each no longer ends in four minutes.
- GDAL 3.6 rejects the tile matrix set, so it cannot open a collection through OGC API tiles.

## Checks that are weaker than they should be

- `TornInAnUpgrade.*` and two cases of `RecoveryInAnUpgrade` mostly ask a simulated old node that runs the new override, which no release does. No test of real processes mends in mixed versions.
- Two mutations of the epoch jump after an override are caught by no test. The gate before a copy is destroyed is not in the model.
- The bound on index keys and the marking of large figures off the loop have tests that also pass without them.
- Credits in history have no simulator test. A backup's 409 for a workspace without its base has no test.
- The test of guests' quota of notes demands refusals, and does not bound the bytes stored. Calm seeds excuse format 3's refusal of any `PATCH` of a collection, which is wider than needed.
- `tests/browser.py` ignores every 404 of a workspace's polls.
