# Clients misreported a long check of rules

**Found** by an independent tester (a model), in the part on clients.

**Seen.** After a 202, Python said that nothing was written when its node went away, and the rules then stood. The tester's lead was also true: Python and the command took a colleague's refused proposal for their own, if only the schemas differed.

**Cause.** The polls' errors passed as they were, and a description was taken for the verdict.

**Fix.** After a 202 the request is in doubt until a repeat of it has been answered. Polls only tell when to repeat.

**Test.** The tests of `test_rules_verdicts.py`, which fail without the fix.

**Cost.** One more request after a refusal.
