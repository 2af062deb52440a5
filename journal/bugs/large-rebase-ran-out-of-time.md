# A large edit with one clash could never land

- **Found by:** an independent tester (a model), in the part core.
- **How it showed:** A workspace and a colleague had patched different fields of 700,000 roads, and one road clashed. Every rebase got 503 or 429 after 8 s, on an idle node.
- **Cause:** Only the commit got time for the workspace's size. A rebase merges as much, and keeps no progress.
- **Fix:** A listing of conflicts, a rebase and a commit get their time from one place: 0.1 ms for each row.
- **Test:** `LargeRebase.HasAsMuchTimeAsItsCommit`.
- **Cost:** A rebase reads the workspace's record once more.
- **Left:** The time goes by the workspace's own rows, not by what others have changed. After an import of two million roads into an area that it had searched, every rebase got 503 on a busy machine.
  That has [its own entry](rebase-over-an-import.md).
