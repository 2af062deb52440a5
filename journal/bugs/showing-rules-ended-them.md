# The command that shows a collection's rules ended them

Found by an independent tester (a model). 0.3.0 has it too. `varde collection rules NAME` sent `false` for `enforce`, `noOverlap` and `requireApproval`, and any one flag cleared the other two.
`varde admin settings` likewise opened a cluster that awaited a restore.

CLI11 2.1 takes a `std::optional<bool>` for a counter, and sets it to zero when the flag is declared. The test showed the rules only while there were none.

All four such flags now go through `add_optional_flag`. Tests: `test_from_the_command_line` in `tests/api/test_rules.py`, and `test_a_cluster_that_awaits_a_restore_can_be_opened_empty`.
