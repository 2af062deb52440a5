# A purge of the original lines cost an undeleted collection its rule

**Found by** an independent tester (a model) of the fixes to the catalogue and to undeleting.

**How it showed.** After undeleting the lines and purging their original, the polygons came back without `notCrossedBy`.

**Cause.** Only the original knew the new number of the lines.

**Fix.** Before an original goes, the rules of shelved collections take the number of its heir. Lines that came back by a restore are still not found: `test_an_undeleted_rule_finds_restored_lines`.

**Test.** `test_the_rule_finds_undeleted_lines_whose_original_was_purged`.

**Cost.** Each tick walks the rules of the shelved collections.
