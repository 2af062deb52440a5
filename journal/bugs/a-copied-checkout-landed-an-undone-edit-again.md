# A copied checkout landed an undone edit again

- **Found by** an independent tester (a model), and listed as a known issue of 0.6.0.
- **It showed** when two copies shared an edit, the first landed it through a workspace, and a colleague undid it. The second landed it again.
- **Cause.** The cluster noted what a copy had sent only for syncs with the live map.
- **Fix.** A sync into a workspace is noted with that workspace, and counts once it has been committed. So it does not matter who commits it, and a file that replaces its workspace does not clash with itself.
  Such a file makes a record each time, so there may now be 512 in place of 32. Past that, every part counts as sent.
- **Tests.** `test_a_shared_edit_that_landed_through_a_workspace_stays_undone` and `test_what_was_sent_to_a_workspace_that_has_not_landed_is_no_clash`.
- **Cost.** One more small commit for each sync into a workspace.
- **Left.** The notes last as long as retry keys. To doubt every edit of a file that is older would ask about each new row after a week in the field. To keep them for good takes a new kind of record, which every sync would leave.
