# A sync took a rebase of its workspace for someone's work

**Found** by an independent tester (a model) of the fixes to files, as a lead.

**Seen.** After a rebase by hand, a sync with a changed edit failed.

**Cause.** The hash was of whole features, into which a rebase merges colleagues' values.

**Fix.** It is of the changed paths and their values.

**Test.** `test_a_rebase_of_a_waiting_workspace_is_no_work_in_it`.

**Cost.** None. A rebase that drops one of the edits still counts as work.
