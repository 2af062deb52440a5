# A revert after `accept-loss` undid only a part

**Found** by an independent tester (a model), on the operator's tools.

**Seen.** The revert of a commit that had deleted features all over the map got 201, and brought back only those outside the lost area. The others' histories got 404.

**Cause.** The area's past was refused for searches, feeds and listed versions. A revert asks every shard for its part, and the empty shard had none.

**Fix.** Nothing tells where a commit's features lay, so a revert of any commit from before the loss gets 410. A history in that area gets 410 if it is empty, and otherwise has `since`. The record of the loss now lasts as long as a landing can be reverted, and also covers deleted collections.

**Test.** `Override.ALostAreaEndsRevertsAndHistoriesThatItWouldLeaveInPart`.

**Cost.** Commits from before an accepted loss cannot be reverted, also those that lay elsewhere. Their versions can still be read.
