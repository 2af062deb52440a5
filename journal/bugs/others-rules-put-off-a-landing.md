# Changes to other collections kept a workspace from landing

**Found** while [new titles](titles-put-off-a-long-edit.md) were being mended.

**Seen.** 429 for a large or distant workspace, while any collection kept getting new rules or titles.

**Cause.** Any change of rules threw the landing's check away. And shards refused a landing after any change at all, since it named no collections.

**Fix.** The rule book keeps a collection's compiled rules until one that binds it changes, and the check compares only those of the workspace's edits. From format 5 a landing lists the collections that it writes, so the fence treats it like a transaction.

**Test.** `Rules.OfAnotherCollectionDoNotPutOffALongEdit`, `Rules.NewTitlesOfAnotherCollectionDoNotPutOffADistantLanding`. `Rules.OfItsOwnCollectionBindALandingThatHasBegun` guards the fence.

**Cost.** A few bytes in each part of a landing. Frequent changes to its own collections still put it off, and any do so to a huge write within a workspace and to the start of a backup. A [huge transaction](others-rules-put-off-a-huge-transaction.md) was mended later.
