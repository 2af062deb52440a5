# A sync replaced its waiting workspace blindly

- **Found by** an independent tester (a model) of the clients.
- **It showed** after one further edit: a co-editor's saves were gone, and named reviewers had become everyone. Under another account every sync failed, or called approved edits waiting.
- **Cause.** The sync took the workspace for its own scratch copy, and every 403 for want of approval.
- **Fix.** The file records a hash of the workspace's changes. One that differs, or is another's, stays: further edits wait, and a need to replace it is an error. A replacement has the same reviewers and editors. The owner is named if only they can land it.
- **Test.** `test_work_in_a_waiting_workspace_is_not_discarded`, `test_further_edits_keep_the_reviewers`, `test_the_next_shift_is_told_who_can_land_the_approved_edits`.
- **Cost.** The changes are downloaded when the workspace is filled, and before it is replaced.
- **Left.** A save between that look and the discard. In a workspace from 0.4.0, or one of over 64 MiB, only a second author shows other work.
