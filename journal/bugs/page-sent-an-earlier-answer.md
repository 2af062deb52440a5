# "Keep theirs" applied an earlier "Keep mine"

**Found** by an independent tester (a model), who used the map page while its node failed.

**Seen.** After a Rebase that never arrived, the user chose the other answer. The page sent the first, and Commit erased a colleague's split.

**Cause.** The plan that lets a split line's parts follow a rebase was stored before sending, and any later press finished it. That came with [the fix of half splits](page-answer-left-half-a-split.md).

**Fix.** The plan records the workspace's base, and is finished only once that has moved. The page then says that the earlier answers count. A new plan that gets 409 gives way to the earlier one, which may have arrived just before.

**Test.** `test_only_an_answer_that_arrived_outlasts_a_change_of_mind`.

**Cost.** One more read for a rebase with parts.

**Tried.** Comparing the base with `upTo` failed, since that is a token and no timestamp. A rebase cannot be withdrawn, as a write can.

**What a tester of the fix (a model) found.** A rebase that was only slow arrived just before the commit, which then landed without the parts. While a plan is unsettled, Commit now lists the clashes instead. Test: `test_no_commit_is_sent_while_a_rebase_may_still_arrive`.
