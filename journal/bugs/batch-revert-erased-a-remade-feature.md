# A batch's revert erased a feature that a colleague had made anew

**Found** by an independent tester (a model) who checked a record of requests.

**Seen.** A batch deleted feature 7, a colleague made a new 7, and the batch patched that. The revert's clash had nothing contested, so `merge` replaced her feature with the old one.

**Cause.** What the batch alone would have left was worked out by merging, and a merge of a change with a deletion gives the changed feature. So her feature was taken for the clash's base.

**Fix.** Once someone else has made the feature anew or deleted it, the clash has no base, and every difference is contested.

**Test.** `test_a_feature_that_a_colleague_remade_or_deleted_in_between_is_contested`.

**Cost.** Such a clash needs `mine` or `theirs`.
