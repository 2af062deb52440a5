# A refusal by the empty cluster outlived the restore (partly open)

- **Found by** an independent tester (a model), in the part record.
- **It showed** as 404 for the repeat of a keyed write that the backup had, if a repeat had also come before the restore began.
- **Cause.** The empty cluster recorded its refusal, and that was looked for first.
- **Fix.** In a restored cluster, a write that finds its refusal looks for its commit too, and that wins. The backup's record of a request to the catalogue replaces a refusal. Other refusals stay final.
- **Test.** `test_a_repeat_that_the_empty_cluster_refused_gets_its_first_result_after_the_restore`.
- **Cost.** One read for such a repeat.
- **Left, and not tried.** A revert's or workspace's refusal lies in the very row that the backup's record needs, and a restore removes no rows
  (`test_a_workspaces_request_that_the_empty_cluster_refused_gets_its_first_result`). The first 404 is wrong in any case, but a new cluster cannot know that a restore will come.
