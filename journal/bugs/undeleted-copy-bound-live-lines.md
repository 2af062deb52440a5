# An old copy under another name refused edits of live lines

**Found by** an independent tester (a model) of the fixes to the catalogue and to undeleting.

**How it showed.** A road through a house of the old copy got 422.

**Cause.** Only a restore left `notCrossedBy` out under another name.

**Fix.** An undeletion does so too, and the command says it.

**Test.** `test_an_old_copy_under_another_name_refuses_no_line`.

**Cost.** Whoever wants the rule on the copy sets it again.
