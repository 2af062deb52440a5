# After `accept-loss`, a pin answered in part and a workspace landed in part

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** Both got 200, without what had lain in the lost area.
- **Cause.** Tears were found only by comparing copies, and rows that lay wholly in the area left none.
- **Fix.** The mending records all the past of a lost area as torn. A workspace that has used the area is refused until it has been rebased.
- **Test.** `Override.ALostAreaEndsThePinsAndWorkspacesThatItWouldLeaveInPart`.
- **Cost.** As first written, [each later override tore that area's past again](override-tears-an-old-loss-again.md), and [a rebase hid the loss](rebase-hides-a-lost-area.md).
