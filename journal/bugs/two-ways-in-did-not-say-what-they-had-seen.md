# Two ways in did not say what they had seen

- **Found by** an independent tester (a model), who attacked the rule that no write spoils what its writer has not seen.
- **Effect.** In a workspace, a deletion that rested on receipts took a colleague's new sign if a co-editor had rebased in between. And the QGIS plugin pointed a sign at a road that a colleague had split, unasked, if the save changed only fields.
- **Cause.** Receipts dated a transaction only on the live map. The plugin sent `Varde-Seen` only for shapes that it moved.
- **Fix.** A receipt from a workspace has seen the base that it was read on. The plugin dates every save.
- **Tests.** `test_a_receipt_in_a_workspace_has_not_seen_what_a_rebase_took_in` and `test_a_save_of_only_a_reference_asks_if_its_road_has_been_split`.
- **Cost.** Transactions with receipts in a workspace get the check that those on the live map have. It was not timed.
