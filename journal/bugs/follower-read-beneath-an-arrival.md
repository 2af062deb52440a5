# A follower showed a part of an undeleted collection

**Found by** an independent tester (a model), of replicas.

**How it showed.** Just after an undeletion, a search with a session token got 10 of 20 features, or none, and a commit on its receipt landed.

**Cause.** Pages write versions with old times, beneath the grants that followers hold. Only an explicit `snapshot` was compared with the collection's arrival, not the time that a session's search is given.

**Fix.** Looking up a collection raises the request's token to its arrival. A grant that reaches that time was made after the last page.

**Test.** `NarrowArrivalInTowns.*`, with the rule `reads-above-arrival`. Thirty seeds of the revival did not meet it.

**Cost.** Just after an arrival, a follower needs a new grant.
