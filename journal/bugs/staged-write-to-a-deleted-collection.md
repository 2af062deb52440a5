# A large write in a workspace passed a deletion

**Found** by an independent tester (a model) of long edits, history and the feed.

**Seen.** A transaction of over 8,192 writes got 200 although one of its collections had been deleted. The rest landed without the 410.

**Cause.** The workspace's record left a vanished collection out, trusting the votes to refuse the plan. Staged rows are in no plan.

**Fix.** `Draft::finish` refuses staged writes to a deleted collection. That covers reverts and rebases too. If the deletion is not known there yet, the record lists the collection, and the commit gets 410.

**Test.** `test_half_of_a_large_write_does_not_land_unannounced`. It is a race, which a miss passes.

**Cost.** A large revert fails if one of its collections is deleted meanwhile, and must be asked for again.
