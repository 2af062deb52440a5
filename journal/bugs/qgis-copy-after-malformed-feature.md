# A copy that was saved long after a malformed feature was dropped

**Found** by an independent tester (a model), in the part desktop clients.

**Seen.** The save succeeded and stored nothing.

**Cause.** The pause that ends a save was noted only for a feature that parsed. The refusal began a new try, in which the copy passed for a repeat.

**Fix.** Every refusal notes the pause before it, by the time at which its request arrived.

**Test.** `test_a_copy_long_after_a_malformed_feature_is_stored_or_refused`.

**Cost.** A few reads for each such refusal.
