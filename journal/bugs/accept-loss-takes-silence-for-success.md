# `accept-loss` succeeded when the leader had died before acting

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** The command exited with 0, and the area still waited.
- **Cause.** An area that nobody listed any more counted as taken on.
- **Fix.** It succeeds only when a shard reports the area as one that it has taken on.
- **Test.** `Override.ALossIsNotAcceptedByALeaderThatMerelyFallsSilent`.
- **Cost.** It waits for that report.
