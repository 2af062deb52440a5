# A repeated QGIS save brought back what a colleague had deleted

- **Found by:** an independent tester (a model) of GIS clients.
- **How it showed:** QGIS sent its new features again after a refusal, and one that had been stored and deleted was stored again.
- **Cause:** An absent feature was taken for one that was never stored.
- **Fix:** A layer notes each id that it has added, and those of them that it has deleted itself. A repeat of any other counts as done.
- **Test:** `test_a_repeated_save_does_not_bring_back_what_a_colleague_has_deleted`.
- **Cost:** One more note and one more look-up for each new feature.
- **What went wrong:** an independent tester (a model) of this fix found that a feature that was pasted again after a colleague's deletion was said to be stored.
  That request cannot be told from the repeat of a save that broke off, so it is still refused, but with the true reason and a way to add it. Deleting it in the layer too now frees it (`test_a_layer_is_told_that_the_feature_which_it_draws_again_was_deleted`).
