# A commit in the past slipped beneath the end of a rule

- **Found by** an independent tester (a model), in the part record.
- **It showed** as two overlapping parcels in a snapshot that had been acknowledged before anybody asked to end `noOverlap`.
- **Cause.** A write whose receipt has been overwritten may commit in the past. The fence stops writes that were planned under the old rules, but let those under the new ones go back.
- **Fix.** Before rules or the need of approval end, also after a check of other rules, every shard's floor is raised above all acknowledged commits. Raising it with the fence would be too late, since a node may hear of the change first.
- **Test.** `test_no_commit_goes_beneath_the_end_of_a_rule`. The end of `requireApproval` has none.
- **Cost.** Ending rules takes two rounds to every shard, and gets 503 while one has no majority.
- **Later.** Another independent tester (a model) found that the floors were raised before that check, although the old rules bind throughout it. They now are after it.
  `test_no_commit_goes_beneath_one_from_the_check_that_ends_a_rule` shows it. It takes a commit from before the checking node had fetched half of the features, and so stays clear of the open case below.
  It is a race, and a miss passes. Without the fix it failed in 19 runs of 20. In the simulator, pausing the node at each step of the `PATCH` did not show the bug even without the fix.
  `Rules.ThatEndAfterACheckStillHoldInSnapshotsOfItsTime` now does, by pausing the node as it asks for the features. The committing node must first hear that the rule has ended, or its 409 has another cause.
- **Open, by reading.** A write can still go beneath a commit made between the raising of the floors and the change in the catalogue, normally milliseconds. The same attempt did not show this either, so it has no expected failure.
  Ending a rule in two steps would close that, with a new state in the catalogue. It was not tried.
- **Not examined.** The floor is in the leader's memory. After a failover it is the shard's ceiling, which may be lower.
