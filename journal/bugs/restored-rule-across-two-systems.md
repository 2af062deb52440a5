# A restored rule compared metres with degrees

**Found by** an independent tester (a model) of the fixes to the catalogue and to undeleting.

**How it showed.** `restore --collection` bound `notCrossedBy` to lines of another `storageCrs`. The rule stood, and crossings were committed.

**Cause.** The lines were found by name alone.

**Fix.** The restore is refused, as a `PATCH` for that rule is, and so is one beside closed lines.

**Test.** `test_its_rule_is_not_bound_to_lines_of_another_crs`.

**Cost.** Such a collection must be restored under another name.
