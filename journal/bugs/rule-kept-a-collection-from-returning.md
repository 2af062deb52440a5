# A rule `notCrossedBy` kept a collection from returning under its name

- **Found by** an independent tester (a model) of the fixes to undeleting.
- **Showed as** 422 for two missing collections that name each other, and for polygons that 0.4.0 deleted whose lines were not the first of their name. 0.4.0 brought both back, without the rule.
- **Cause.** Each waited for the other. And a tombstone has only the first number of its name.
- **Fix.** Lines that 0.4.0 undeleted are found by their heir, so that rule returns. Lines that would be waited for in vain, in a circle or without a name, are left out, and the command says so.
- **Tests.** `tests/backup/test_returning_rules.py` and `tests/upgrade/test_released_lines.py`.
- **Cost.** In a circle, the operator sets one rule again.
