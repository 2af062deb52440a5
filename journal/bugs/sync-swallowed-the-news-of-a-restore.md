# A mirror's or checkout's sync swallowed the news of a restore

**Found** by an independent tester (a model), in the part on clients.

**Seen.** A client whose confirmed commit a restore had lost was never told, if its next call was a `sync()`.

**Cause.** The cluster says it once. Both syncs took that 410 for their own, and went on. A second tester found the same in `discard()`.

**Fix.** The transport passes over it for them, and keeps it for the program's next read. Raising from `sync()` would have ended loops that follow a restore rightly.

**Test.** `test_what_follows_a_restore_leaves_the_news_to_the_next_read`, which fails without the fix.

**Cost.** A program that syncs and also reads now gets the documented `HistoryGone`, once. The client knows that 410 by its detail, which also works with older nodes.
