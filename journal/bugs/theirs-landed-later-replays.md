# "theirs" landed the file's later changes of that feature

- **Found by:** an independent tester (a model) of restores.
- **How it showed:** After a restore, the answer dropped one commit's change, and the later ones landed.
- **Cause:** An answer amended only the commit that was due.
- **Fix:** It also drops the feature's changes from the later commits and from its row. One that may be part of a split or a join stays, since dropping half would double a road. That is a known issue.
- **Test:** `test_theirs_drops_the_later_changes_of_that_feature`.
- **Cost:** Each such answer rewrites all commits that are owed. Not timed.
