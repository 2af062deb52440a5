# An ordinary workspace name made every backup fail

**Found by** an independent tester (a model), in the part on limits and stress.

**How it showed.** After a keyed `POST /workspaces` named "Bergen road network 1" with a box, `varde backup` said that a row was malformed, for seven days.

**Cause.** The record of the key is an encoded `Workspace`, which for one length of name also decodes as a `Refusal`. The reader of the record told the two apart by the
leading zero. The backup's check did not.

**Fix.** `Refusal::from` makes that test. It costs nothing, and backups that 0.2.0 wrote and then refused now restore.

**Test.** `test_no_name_of_a_workspace_is_taken_for_a_refusal` tries every length up to 79, with and without a box. It fails on 0.2.0.
