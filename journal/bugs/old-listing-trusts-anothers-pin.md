# An old listing of conflicts left out clashes, where it should have got 410

- **Found by:** an independent tester (a model), in the part core.
- **How it showed:** A listing that a newer one had replaced was followed after the recent window, while a mirror of a faraway box held a pin over that time.
  Its second page was empty at one node, and had a null for every `theirs` at another.
- **Cause:** A shard took any pin over a time for the workspace's own. That was nearly true while a pin kept one moment. A feed's pin now keeps many.
- **Fix:** Reviews, dependencies and schemas of a workspace need its own pin, or one that keeps the whole map. A node uses the clashes that it remembers only while the listing is recent
  or pinned, and a `theirs` that may have been cleaned away is a 410. Reads by id and by distance still take any pin, since they learn afterwards what it has not kept.
- **Test:** `OldListing.IsNotKeptByThePinOfAFeedElsewhere`.
- **Cost:** None.
