# A refused workspace commit moved the base, and a colleague's fix was then overwritten

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** A commit that had to merge a colleague's field got 422. QGIS still showed the old base, and its next save overwrote that field
  with no clash.
- **Cause:** A commit merged by rebasing, durably, before it checked rules and approval, and before it knew that it would land.
- **Fix:** The merges are worked out in memory, and rules judge the merged features. The landing itself then removes them from the overlay and writes
  them to the live map, so it all happens or none does. Leaders of format 2 do not expect such writes, so this begins at format 3. A merge that would
  alter approved changes is refused with a 409 that lists no clash, which every client answers with a rebase.
  Merges that do not fit one log entry (over 8,192 features, or 4 MB in several) are staged, and land as a second overlay at the same timestamp. Its
  notes hide the live version and the workspace's, and its review finds a later change wherever the feature has moved.
- **Test:** `tests/workspaces/test_workspace_merging.py` (the lost twin shows only on a real node, since the simulator folds at once), `testing/sim/tests/landing_test.cc`, and `test_only_a_rebase_that_alters_the_changes_ends_the_approval`.
- **Cost:** Each attempt reads the merged features again. Where approval is required, a merge takes an explicit rebase.
- **What failed:** A tester broke the first staged version twice. A feature's two images had one id and one time, so a search that paused between them lost
  it; the hidden one is now skipped. And one note around both versions of a feature that had gained a geometry went to most shards; there are now two.
  Until the format is 3, merges still take a rebase. It comes after every check, so only a clash that arrives in that moment,
  or a timeout, leaves the base moved.
  The first version reviewed only since its last review. That missed a second change to a feature that the first had moved away, as seed 1099
  of `--rules` showed. A commit with merges now reviews from its base each time.
