# A node that missed the end of an upgrade planned by the old rules

- **Found by** two independent testers (models), between 0.5.0 and 0.6.0.
- **Effect.** A node was down or paused as the format rose. For its first moments it recorded no splits, so up to 12 of 12 pieces lacked a colleague's fix, with no clash.
- **Cause.** A coordinator took the format from its own copy of the catalogue, and no shard checked that.
- **Fix.** Every message already carried the cluster's format, so `Catalog::format()` now takes it from there too, and the first reply of any shard teaches it, also while the catalogue is down.
  A request for a vote names the format under which its planning began, or its staging. A leader that knows a later one refuses it, and the coordinator plans again.
- **Tests.** `Upgrade.NoPlanOfANodeThatMissedItsEndIsAccepted` demands that the returning node's first plan is an old one, and that the plan which lands is not.
  `test_a_node_that_missed_the_end_of_the_upgrade_works_by_the_new_rules` plays the testers' scene from the real 0.6.0, with the node stopped and paused. It is a race, so the simulated test is the proof.
- **Cost.** One byte in each request for a vote. A commit that is under way as the format rises is planned twice, and a huge one staged twice.
- **What stays.** A shard whose majority has heard of the new format from nobody still accepts old plans. It is then as if the upgrade had ended a moment later.
- **What failed.** An independent tester (a model) showed that a large revert which was opening as the format rose offered its staged rows again and again, and got 429. An opening is seen by nobody, so it now counts as one from before the upgrade's end. Test: `UpgradeThatEnds.*`.
