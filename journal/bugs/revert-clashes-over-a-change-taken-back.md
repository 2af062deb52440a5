# A revert clashed over a change that had been taken back

**Found** by an independent tester (a model) of teams, reverts and retry keys.

**Seen.** A feature was changed after a commit, the revert was opened, and the feature was changed back. The commit got 409 with `base` equal to `theirs`.

**Cause.** An edit that rests on something older than the base was a clash whatever the map had since.

**Tried.** If the map had just what the edit rests on, the review made it a merge. An independent tester (a model) then showed two holes in approval.
The listing of changes goes by the workspace's base, and that merge by the older version. So a revert that listed nothing deleted a feature without approval, and an approved one overwrote what its approver had not been shown.
A needless clash is the lesser bug, so the fix was taken out. A new one must make the listing, the approval and the merge go by the same version.

**Tests.** `test_a_revert_does_not_clash_over_a_change_that_was_taken_back` is an expected failure. `test_a_revert_that_lists_no_change_deletes_nothing_unapproved` guards the first hole.
