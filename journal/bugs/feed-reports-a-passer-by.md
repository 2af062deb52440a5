# The feed reported large features that had only passed near its box

**Found** as a limit in the guide.

**Seen.** `left` or `deleted` for a feature over `copyBytes` that had never matched.

**Cause.** Away from its home a shard has only a stub, and marks whatever may have matched. Only the new version was then looked up.

**Fix.** A feed with a box or a filter also looks up the earlier version of each feature that has gone, and drops the change if that did not match either.

That left two cases, which were mended later.

- The first change after a cut stayed, to tell that its commit is complete. Now the page has that commit without changes.
- The report stayed if the home lacked the history. But a pin keeps every version that touches its area, at the home too. So the feed now confirms that its own areas still have that time, and then knows that a lacking version lay outside them.

**Test.** `tests/history/test_feed_passers.py`.

**Cost.** One more look-up for each such change. A page may be empty, and so may a part of a commit. A page whose earlier versions have lapsed since its marks were read gets 410.
