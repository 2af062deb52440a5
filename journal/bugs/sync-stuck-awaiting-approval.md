# Edits that needed approval could leave a checkout stuck

- **Found by** an independent tester (a model), who checked offline sync, and another, who checked rights.
- **It showed** after a restore, and after a mistyped reviewer.
- **Cause.** That path never asked `/sync` first, so it did not follow a restore. It also kept the batch, and so the key, when the workspace was refused.
- **Fix.** It receives first, and drops the batch with the refusal.
- **Test.** `test_edits_await_their_approval_through_a_restore`, `test_a_wrong_reviewer_can_be_corrected`.
- **Cost.** One more request in a sync that lands a workspace.
