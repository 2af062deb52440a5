# After an override, the copies of a feature can disagree (open)

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** Two of three disks were lost while clients moved features. After `trust-disk`, a search listed 12 ids twice and lacked 18. Deleting every feature left 21 that searches found.
- **Cause.** Each shard goes on from its own point in the survivor's log, so a feature's home and its copies keep different versions. A write removes only the copies that the home's version implies.
- **Not fixed.** The lost part of a commit is on no disk, so it cannot be completed. Going back to a time that all shards have would drop commits from shards that lost nothing, and need history that may be gone.
  What is possible, and was not tried, is a pass that compares every copy with its home and rewrites those that differ.
- **Meanwhile** a backup, which reads only homes, and a restore do that. `trust-disk` and the documents say so.
- **Tests.** `tests/test_open_overrides.py` has the expected failure, and shows the remedy.
