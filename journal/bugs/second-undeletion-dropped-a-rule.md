# A second undeletion dropped a rule

**Found** by an independent tester (a model) of the fixes to rules.

**Seen.** A collection was undeleted, deleted while its `notCrossedBy` was checked anew, and undeleted again. The rule was gone.

**Cause.** Two fixes met. One brings that rule back as a proposal, and the other drops the proposal of a deleted collection.

**Fix.** A proposal that an arrival made is kept.

**Test.** `test_a_second_undeletion_keeps_the_rule`. It is a race, which a miss passes.

**Cost.** None.
