# A deletion took signs that its writer had never seen

- **Found by** two independent testers (models). One case was a known issue.
- **It showed** when a sync deleted a road: signs that colleagues had since added, edited or moved to it were deleted or detached, with no clash, in 5 of 5 races. A sync's `"mine"` did the same to the sign on a colleague's piece. A transaction with receipts and an import with `--overwrite` had the same fault.
- **Cause.** A cascade took the referrers of the present map. Nothing compared them with the map that the writer had seen, although every one of those ways in tells that.
- **Fix.** `Rewriter` notes each referrer that a deletion reaches and that is newer than that map, and the commit is refused for them: see [the decision](../clashes-under-references.md#what-a-writer-has-not-seen). A sync lists them on its clash as `related`, and its answer holds only up to the newest that was listed.
- **Test.** `tests/fields/test_unseen.py`.
- **Cost.** A sync that clashes in a collection with references applies its writes once more, without storing them. A client of 0.6.0 is shown such a clash without the names of the signs.
- **What failed.** The first listing left out the sign in about one run of ten, on a node that had not yet heard of the reference. A listing of a deletion now asks the catalogue first. And a client of 0.6.0 could never answer `"mine"`, which a tester found. It passes on only the ETag of a clash, so that now carries the time.
