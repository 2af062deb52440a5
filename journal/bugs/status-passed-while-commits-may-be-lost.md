# `varde status` exited with 0 while it said that commits may be lost

- **Found by** the list of known bugs.
- **How it showed.** Two of three nodes ran from older copies of their folders. A script that went by the exit code saw nothing.
- **Cause.** It was a warning, since it lasts until those nodes restart.
- **Fix.** It is a problem, and says that a restart ends it. It now counts only old and corrupt logs: a bad block of a data file loses no commit.
- **Test.** `test_status_names_old_disks_that_only_their_own_machines_can_tell`.
- **Cost.** After such a start, scripts that wait for 0 wait for the operator.
