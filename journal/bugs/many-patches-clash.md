# A feature that was patched often clashed with any change to another field

- **Found by:** an independent tester (a model), in the part edits.
- **How it showed:** After 34 patches, or three of a large feature, the commit got 409 although the workspace had read nothing.
- **Cause:** An edit keeps its earlier states, to tell whether a merge would have altered a search. Past 32 of them or 256 KB, it stopped merging for good.
- **Fix:** From format 3 it keeps only a box around the older states. A change then clashes if a search that reaches that box reads a changed field.
- **Test:** `test_a_feature_that_was_patched_often_merges_with_another_field` and `test_a_search_that_saw_one_of_very_many_states_is_protected`.
- **Cost:** Such a search counts even if its filter would have rejected the feature. A hold stops every change to such a feature.
