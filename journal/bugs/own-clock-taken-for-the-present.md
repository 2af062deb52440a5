# Reads with a token were many seconds stale

- **Found by** independent testers (models), on the core and from recorded histories. The lag at followers had been measured in our own runs.
- **It showed** as a count of 1 where 36 features were acknowledged, at a node that had just restarted; as a map 15 s old at a woken leader of 14 nodes; and as followers'
  answers up to 721 ms old without a fault.
- **Causes.** A coordinator took its own clock for the present, and that restarts at the wall clock, which cluster time may be far ahead of. A leader served token reads up to
  its ceiling, which is up to 30 s ahead in a large cluster. A follower whose leader was 200 ms late with a grant allowed itself 2 s.
- **Fixes.** Until the catalogue has answered, a coordinator reads fresh, and asks one leader for the time before it names a commit. A search whose replies make the clock leap
  is read again. A leader whose ceiling is over 2 s ahead must have been confirmed within 2 s, by either clock. A follower never allows more than 200 ms.
- **Tests.** `Staleness.*`, and `Followers.AnswerOldSessionsWhenTheLeaderHasDiedOnlyWhileTheyAreFreshEnough`, which replaces a test that demanded the stale answers.
- **Cost.** From five nodes, the first search of a shard that was idle for 2 s waits for a round trip to its majority. Followers no longer bridge a failover: after 200 ms,
  searches wait for the new leader, and get 503 without one. Neither was measured under load.
- **Left.** A machine whose two clocks both stand still while it is suspended cannot know that time has passed.
