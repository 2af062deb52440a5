# `ifMatch` in a workspace protected nothing at the commit

- **Found by:** an independent tester (a model), in the part record.
- **How it showed:** A patch with an ETag landed over a version that a colleague had changed since, in another field.
- **Cause:** The ETag was compared only with the workspace's own view.
- **Fix:** A conditional write counts as one of every field, so any change to the feature clashes. `track=false` on the write keeps the merge, for
  clients such as the map page whose ETag only guards against another tab.
- **Test:** `test_a_condition_holds_until_the_commit`.
- **Cost:** More clashes for such writes, which "merge" answers.
- **What failed:** A dependency for each condition was rejected: those notes are not staged, so a huge transaction would not fit the log.
