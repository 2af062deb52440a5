# The feed reported large features that had only passed near its box

**Found** as a limit in the guide.

**Seen.** `left` or `deleted` for a feature over `copyBytes` that had never matched.

**Cause.** Away from its home a shard has only a stub, and marks whatever may have matched. Only the new version was then looked up.

**Fix.** A feed with a box or a filter also looks up the earlier version of each feature that has gone, and drops the change if that did not match either.

**Test.** `test_a_large_feature_that_only_passes_near_the_box_is_not_reported`.

**Cost.** One more look-up for each such change. The report stays if the home lacks that history, and as the first change after a cut, which must tell that its commit is complete. A page may be empty.
