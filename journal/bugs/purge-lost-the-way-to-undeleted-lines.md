# A purge of the original lines cost an undeleted collection its rule

**Found by** an independent tester (a model) of the fixes to the catalogue and to undeleting.

**How it showed.** After undeleting the lines and purging their original, the polygons came back without `notCrossedBy`.

**Cause.** Only the original knew the new number of the lines.

**Fix.** Before an original goes, the rules of shelved collections take the number of its heir. That missed restored lines, so [names have replaced it](returning-rule-bound-the-wrong-lines.md).

**Test.** `test_the_rule_finds_undeleted_lines_whose_original_was_purged`.

**Cost.** Each tick walks the rules of the shelved collections.
