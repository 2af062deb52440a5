# A rebase hid that a workspace had lost edits

- **Found by** an independent tester (a model), on the redesigned override.
- **How it showed.** After `accept-loss`, a workspace that was rebased and then committed landed in part, with 200 at every step.
- **Cause.** Only the commit compared the loss with the base, which the rebase had moved past it.
- **Fix.** A lost area is noted in the workspace's record as a deleted collection is. A rebase clears the note only once a commit has been refused for it.
- **Test.** `Override.ARebaseDoesNotHideTheLossOfEdits`.
- **Cost.** Such a workspace needs a second rebase.
