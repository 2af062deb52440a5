# Reverting an old deletion doubled a road that had returned

- **Found by** an independent tester (a model).
- **Effect.** A road was deleted, put back, and then joined to another or cut into new ones. A revert of the deletion laid it over its heirs, with no clash.
- **Cause.** It was absent after the commit and absent now, so it counted as left alone.
- **Fix.** A deleted feature that has since been tied to others than the commit had tied it to makes its group [a tangle](../undoing-tied-features.md): one contested clash, whose `"mine"` also takes back those splits and joins.
- **Test.** `test_reverting_an_old_deletion_does_not_double_a_road_that_has_returned` in `tests/history/test_batches_of_pieces.py`.
- **Cost.** It asks also if the heirs have since been deleted.
