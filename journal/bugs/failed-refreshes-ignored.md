# A failed refresh of the catalogue was taken for an up-to-date copy

**Found by** an independent tester (a model), in the part relays, and by reading every place where an error is dropped.

| How it showed, at a node that was behind | Now | Test |
| --- | --- | --- |
| A sound token of a new issuer or key got 401 | 503 | `test_a_token_of_an_issuer_that_a_node_has_missed_is_not_called_wrong` |
| A revoked certificate got a node's id and peers, if the catalogue took over a second | It waits for the catalogue | `test_a_node_that_has_missed_a_removal_admits_nobody_with_that_certificate` |
| A rebase's right answers got 409, since they were taken for a deleted collection's | The same | `Unheard.ARebaseWaitsToHearOfASuccessor` |
| `GET /cluster/archive` denied a new archive, or described a stopped one | 503 | `Unheard.NoArchiveIsDeniedAtANodeThatMayHaveMissedItsStart` |
| By reading: a new collection's `notCrossedBy` could name deleted lines | It waits for the catalogue | None |

**Cause.** Each gave the catalogue a second, and then went on with its cache.

**The rest.** `Result` is `[[nodiscard]]`, but that was only a warning, and a result could go into a variable that nobody reads. clang-tidy now fails on both, so an error is dropped only by writing `std::ignore`.
Those places were gone through, and are clean-ups, hints and renewals, or steps that a loop checks afterwards. A node's token for `GET /cluster` is still judged by the cache if the catalogue is away, as any token is: that node may be the replacement that the catalogue waits for.

**Cost.** `varde archive status` needs the catalogue. `varde status` still shows the cached state.
