# Half a workspace landed after a restore

- **Found by** an independent tester (a model), who also suspected `land()`.
- **Effect.** A backup fell between a sync's opening of its workspace and an upload. After the restore the sync committed what was there, and erased the other edits from the file. Python's `land()` likewise committed a workspace that had lost its last writes.
- **Cause.** Neither asked whether the cluster had its writes. Only reads told a session of a restore.
- **Fix.** A batch keeps the time of each upload, and goes to a new workspace if the cluster lacks one. The commit of an open workspace tells a session of its loss with 410, as a read does.
- **Tests.** `test_a_workspace_that_the_backup_has_in_part_is_replaced`, whole and in parts, and `test_a_workspace_that_has_lost_writes_does_not_land_untold`.
- **Cost.** A sync that opens a workspace makes one more request. A workspace of an earlier release's sync has no such times, so after a restore it is replaced, and needs its approval again.
- **Left.** A commit without the writer's session cannot be told.
