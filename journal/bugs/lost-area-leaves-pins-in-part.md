# After `accept-loss`, a pin answered in part and a workspace landed in part

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** Both got 200, without what had lain in the lost area.
- **Cause.** Tears were found only by comparing copies, and rows that lay wholly in the area left none.
- **Fix.** The mending records all the past of a lost area as torn. A workspace that has used the area is refused until it has been rebased.
- **Test.** `Override.ALostAreaEndsThePinsAndWorkspacesThatItWouldLeaveInPart`.
- **Cost.** The time of a loss is not stored, so each later override tears that area's past again.
