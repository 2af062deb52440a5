# History credited the wrong people for a workspace's commit

**Found** by independent testers (models) of teams and of upgrades, in five ways.

**Seen.** A revert, a save that changed nothing, and edits from 0.3.0 after a handover went to whoever committed or owned the workspace. Merged features without long history went to everyone or to nobody. The committer of an approved workspace was named nowhere.

**Cause.** A version got its edit's writers only if the edit had any, and the shard happened to stamp it by itself. Otherwise it got the whole commit's people.

**Fix.** Every edit gets its writers from `Authorship`, also a revert's and an idle one. For older edits the record keeps its first owner. `Lander::credit` names all writers and the committer, and if they are several, its signature has shards stamp each feature by itself. That is a field of format 5, so old and new replicas apply a landing alike.

**Test.** `tests/access/test_credits.py`, `test_an_old_workspace_that_is_handed_over_credits_its_writer`.

**Cost.** A team's merged features have a stamp each. An admin who both approves and commits is still named only as approver. A workspace from 0.3.0 that was handed over before format 5 has not recorded its first owner, so its old edits go to the next.
