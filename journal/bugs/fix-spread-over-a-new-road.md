# A fix spread over a new road that had been joined to it

- **Found by** the race of eight, once in 73 runs: two stretches got the speed of a fix that had not been drawn on them.
- **Cause.** The race's new roads have two stretches. A colleague had attached one after a workspace's base, and joined it to the road that the workspace had fixed. A family drops its ties to sources that the base lacks, so the join looked like a reshaping, and the fix merged. The audit was right.
- **Fix.** Such a newcomer is a member, as it was just before its first tie, or unseen if no history has that. Reverts already did so for features that are newer than their commit, and syncs for all that they lack.
- **How it was traced.** The same editors and audit, with colleagues' edits nested in each pause instead of racing, on networks of one to three roads. That gave it six times in 18,600 edits, and never in 7,000 after the fix. It also found these:
  - A revert of a split left out a piece that had since been deleted, as "absent as before", and so lengthened the road over that ground with no clash.
  - A checkout that lacked the joined road let `"mine"` through, which lost that road or doubled the other. It now refuses, as imports and the plugin did. The new test found this one.
  - The race could attach a road within 5 cm along another. To join the two is then a deletion by the documented rule, which the audit blamed. It no longer draws such roads.
- **Tests.** `test_*_new_road_*` and `test_the_revert_of_a_split_contests_a_later_deletion_of_the_piece` in `tests/pieces/test_races.py`.
