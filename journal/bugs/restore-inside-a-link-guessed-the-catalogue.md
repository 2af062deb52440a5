# A restore inside a link guessed at definitions, accounts and pins

**Found by** an independent tester (a model), in the part on the archive. That they were inexact was a known limit.

**How it showed.** After one rule was lifted and broken in the same link, the restored collection had no rules at all. Other moments got a mix of two definitions, revoked accounts, or a collection that was yet to be made.

**Cause.** The catalogue was copied only at the end of each link. The restore proposed all the earlier rules, and one violation refused them whole.

**Fix.** The catalogue [dates its changes](../dated-catalogue-changes.md). In a link without dates, the time at which rules ended now decides which set is proposed.

**Cost.** While an archive runs, each such change is sent to the hosts twice, and kept for two links.

**Test.** `tests/backup/test_exact_restores.py`, and `test_a_link_without_dates_keeps_the_rules_that_were_not_lifted` for 0.4.0's archives.
