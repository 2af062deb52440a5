# A sound backup with many grants could not be restored

**Found by** an independent tester (a model), in the part on limits and load.

**How it showed.** `verify` passed, and each restore ended with a body over the limit of 64 MiB.

**Cause.** All accounts and groups went in the last request.

**Fix.** Pins, accounts, groups and retry keys go in instalments of 8 MB, as collections did. `verify` builds the very requests of a restore and checks their sizes, and also that the backup's time is not a year ahead.

**Cost.** One more route. A restore that needs it needs a cluster of format 5.

**Test.** `test_a_backups_accounts_may_add_up_to_more_than_a_request_holds`, with a backup that 0.4.0 writes.
