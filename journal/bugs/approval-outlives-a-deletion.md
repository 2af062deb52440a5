# An approval outlived the loss of half its changes

**Found** by an independent tester (a model) of long edits, history and the feed.

**Seen.** An approved workspace moved a road to `paths`, which was then deleted. After a rebase, the road's deletion landed alone under the approval.

**Cause.** The loss of a collection did not count as a change to the workspace.

**Fix.** It does, so the approval and earlier listings end.

**Test.** `test_an_approval_ends_when_a_deletion_takes_some_of_the_changes`.

**Cost.** An approval that is given between the deletion and the 410 ends too.
