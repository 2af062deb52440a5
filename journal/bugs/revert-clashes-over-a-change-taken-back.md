# A revert clashed over a change that had been taken back

**Found** by an independent tester (a model) of teams, reverts and retry keys.

**Seen.** A feature was changed after a commit, the revert was opened, and the feature was changed back. The commit got 409 with `base` equal to `theirs`.

**Cause.** An edit that rests on something older than the base was a clash whatever the map had since.

**Fix.** If the map has just what the edit rests on, the review makes it a merge, which may now delete. A batch that a colleague's change interrupted keeps its clashes, and so does a revert from before format 5, which does not say.

**Test.** `test_a_revert_does_not_clash_over_a_change_that_was_taken_back`.

**Cost.** A review of such a revert looks its findings up twice more. A feature that the commit deleted, and that is made and deleted again around the opening, still clashes.
