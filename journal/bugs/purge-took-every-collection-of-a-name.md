# A purge destroyed every kept collection of that name

**Found by** an independent tester (a model) of the fixes to undeleting.

**How it showed.** Freeing the original of an undeleted collection, as the manual advises, also destroyed a later deleted one of the same name. The prompt spoke of one.

**Cause.** The command sent a purge for every match.

**Fix.** It takes exactly one, as `undelete` does, and otherwise lists the numbers. The prompt has the number and the state.

**Test.** `test_a_purge_takes_only_one_of_a_name`.

**Cost.** A script that purged several at once must name each.
