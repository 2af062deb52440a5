# A checkout with over 64 MiB of edits could never sync

- **Found by** an independent tester (a model) of limits.
- **It showed** as the same refusal at every sync.
- **Cause.** All edits went in one request.
- **Fix.** They go into a workspace in parts of 8 MiB, as for an approval, and that is committed. The parts' clashes are listed together.
- **Test.** `test_sync_large.py`.
- **Cost.** Such a sync needs the right to open a workspace.
