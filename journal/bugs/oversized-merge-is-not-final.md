# A keyed commit that got 413 could land when repeated

- **Found by:** an independent tester (a model), in the part record.
- **How it showed:** A merge past the size limit was refused, and the same key later got 200.
- **Cause:** Only clashes, broken rules and a missing approval were recorded under the key.
- **Fix:** A refusal for size, or for a check past its limit, is recorded likewise.
- **Test:** `test_a_keyed_commit_that_was_too_large_stays_refused`.
- **Cost:** None.
- **Also:** The limits on what a commit writes and reads across its shards show only when its plan is divided, which is after the planning. Such a refusal is now recorded by one more commit.
  `test_a_keyed_commit_whose_copies_were_too_large_stays_refused` shows it.
