# History named an approver for a write that was not listed, and a revert landed what it did not list

- **Found by:** an independent tester (a model), as a lead, and the simulator's checker.
- **How it showed:** A write that changed nothing became a version with the approver's name. A revert that only brought back a null listed no change.
- **Cause:** A listing leaves out writes that differ from the base only in spelling, but a landing stamped them all alike.
- **Fix:** A feature's home leaves the approver out of such a version's stamp. A revert's edits are always listed, since they restore the spelling too.
- **Test:** `test_history_names_no_approver_for_a_write_that_was_not_shown` and `test_a_revert_that_only_brings_back_a_null_lists_it`.
- **Cost:** Two look-ups and a comparison for each feature of an approved workspace, when it is folded.
- **Later:** Any other write that only respelled, such as 3.0 for 3 or a null for an absent field, still landed unlisted. Dropping it would lose a confirmed write, and listing it in its place would bury the real changes
  of an edited export. An account that could approve now gets those writes in a second pass, after all others, and the stamp names the approver for every write whose bytes differ. The owner's listing is as it was.
  `test_an_approver_is_shown_writes_that_only_respell_after_the_others` shows it. The approver of an edited export has more pages to turn, as in 0.2.0, and the features from the first such write on are read twice.
