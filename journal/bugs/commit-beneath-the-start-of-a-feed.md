# A commit beneath the start of a feed

**Found** by an independent tester (a model) of power cuts and clocks.

**Seen.** A follower that began with `since=now` never heard of a commit that was sent after it had its token.

**Cause.** `since=now` only asked the shards for the time, and left no lock. A transaction whose receipt had been overtaken could then commit in the past, beneath the token.

**Fix.** It now reads the feed over an empty span, like any poll. The way of pins, `settled_time`, was the other choice, but it locks whole shards. Reading that showed that its lock could lie above the leader's ceiling, where a failover would forget it. It now waits for the ceiling; that part has no test.

**Test.** `test_no_commit_lands_beneath_the_start_of_a_feed`. Seeds start feeds too, and the checker's rule "feed" judges them. `NarrowFeed.ACommitInThePastAfterItsStart` breaks it without the safety rule `feed-start-lock`.

**Cost.** One more round to the shards for `since=now`.
