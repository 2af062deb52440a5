# An admin could approve what he had handed over

**Found** by an independent tester (a model) of teams, reverts and retry keys.

**Seen.** An admin gave someone else's workspace to a third person, and approved it.

**Cause.** Only the former owner was barred.

**Fix.** So is whoever hands it over. A repeat that changes no owner bars nobody.

**Test.** `test_an_admin_cannot_approve_what_he_has_handed_over`.

**Cost.** None.
