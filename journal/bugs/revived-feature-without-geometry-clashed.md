# A feature that a workspace had revived and deleted again clashed

- **Found by** an independent tester (a model) of recorded histories, as a lead.
- **Showed as** 409 with null `base` and `mine`, after a colleague had revived the same feature. It took a feature that was created without a geometry.
- **Cause.** A workspace remembers a name that it has made and deleted, since anyone may take it. Every id whose home is off the map counted as a name.
- **Fix.** Such a feature counts only if it has a client's id. Others leave nothing behind, like those that were born with a geometry.
- **Test.** `test_a_feature_that_a_revert_revives_and_deletes_again_leaves_nothing_to_clash`.
- **Cost.** None.
