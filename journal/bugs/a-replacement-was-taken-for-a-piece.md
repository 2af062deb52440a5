# A replacement was taken for a piece

- **Found by** an independent tester (a model).
- **Effect.** A new house got the fix and the flats of the old one. `"mine"` brought the old one back with the new one's fields. Two different replacements on one course fused.
- **Cause.** A twentieth of overlap and any one equal value made a piece, and equal shapes made twins.
- **Fix.** [A guess may only ask](../doubts.md). A replacement is sure only with all the old values. A field that was empty passes unasked only to a piece that has its source's values.
- **Tests.** `test_a_new_house_and_the_one_that_it_replaces_share_no_values`, `test_mine_brings_back_a_replaced_feature_with_its_own_fields`, `test_two_replacements_on_one_course_do_not_fuse` and `test_a_new_field_passes_unasked_only_to_a_piece_with_the_same_values` in `tests/pieces/test_doubts.py`, and `Races.AReplacementDoesNotInheritAFix`.
- **Cost.** `"mine"` removes the replacement, which the clash lists as contested.
- **What failed.** A sync's partial edit first came back with no fields at all. The listing now leaves its result out until the client has shown it whole.
