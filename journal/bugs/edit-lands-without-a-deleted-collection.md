# The rest of an edit landed after one of its collections had been deleted

- **Found by:** known from the documents' caveats.
- **How it showed:** The commit got 200, without the edits to that collection, and nothing said so.
- **Cause:** Shards drop a deleted collection's rows, and the workspace did not know where it had written.
- **Fix:** The record names the collections written (format 3). A commit gets 410 with their names, and only a rebase after that refusal accepts the
  loss. It is no 409, since clients answer those by themselves. For an older workspace, any deletion since its base that it may have written to
  counts.
- **Test:** `test_a_workspace_keeps_its_other_edits`.
- **Cost:** One refusal and one rebase. Nothing changes until the cluster has format 3.
