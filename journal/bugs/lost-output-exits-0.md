# A command whose output was lost exited with 0

- **Found by** an independent tester (a model) of the clients.
- **It showed** when a short output met a full disk.
- **Cause.** Standard output was flushed at the exit, unchecked.
- **Fix.** `main` flushes and checks it.
- **Test.** `test_lost_output.py`.
- **Cost.** None.
