# A founding that failed before its first sync never ended

- **Found by** an independent tester (a model), on disks.
- **How it showed.** The node answered 503 for ever.
- **Cause.** The mark went before the founding was durable, and the secret was only in memory.
- **Fix.** The mark holds the secret until the first sync, and a start that finds no synced log founds again.
- **Test.** `test_a_founding_that_never_reached_the_log_is_made_again`.
- **Cost.** None.
