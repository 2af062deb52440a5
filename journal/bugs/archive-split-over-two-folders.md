# An archive was split over two folders

**Found by** an independent tester (a model), in the part on the archive.

**How it showed.** After `stop` and `start` at a node without its mount, `status` listed moments that neither folder could restore.

**Cause.** The identity named only the cluster, so the share and the bare mount point both passed for the archive.

**Fix.** Each start leaves a mark of its own, and every order to write a part names it. A start is refused if no other node sees its mark. Links that upkeep finds damaged are also no longer listed as restorable.

**Considered.** With the mark inside `identity`, two starts at once could leave the loser's there.

**Cost.** One small object for each start.

**Test.** `test_a_folder_that_only_one_node_has_is_refused`, `test_the_folder_of_an_earlier_start_does_not_pass_for_the_archive`, `test_moments_behind_a_lost_part_are_no_longer_listed`.
