# An admin ended a rule that was hidden from him

**Found** by an independent tester (a model) of power cuts and clocks.

**Seen.** Adding a name to the `notCrossedBy` that he was shown dropped a collection that he could not read.

**Cause.** The list is shown in part, and was replaced whole.

**Fix.** Names that the caller may not read stay.

**Test.** `test_a_rule_against_a_hidden_collection_outlives_a_change_of_the_list`.

**Cost.** None.
