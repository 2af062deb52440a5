# A commit that was waiting for a lost area landed in part

- **Found by** an independent tester (a model), on the fixes to overrides.
- **How it showed.** A workspace's commit was sent while an area answered 503. `accept-loss` came within its time, and it landed with 200, without its edits there.
- **Cause.** The landing looked for losses only before its review, which is what waits.
- **Fix.** It looks again afterwards, in a fresh copy of the catalogue if a mending is under way. Losses are now also recorded for deleted collections, and an undeleted one inherits them.
- **Test.** `Override.ACommitThatWaitsForALostAreaDoesNotLandInPart`.
- **Cost.** During a mending, a landing needs the catalogue.
