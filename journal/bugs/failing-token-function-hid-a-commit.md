# A failing token function hid a commit

**Found** by an independent tester (a model), in the part on clients.

**Seen.** A reply was lost, the function raised at the repeat, and `transact` gave that error without `retry()`.

**Cause.** Only Varde's own errors became an unknown outcome.

**Fix.** Any exception does, while a try is in doubt.

**Test.** `test_a_token_function_that_fails_leaves_a_commit_in_doubt`, which fails without the fix.

**Cost.** None.

**Again.** A tester of the fix (a model) found that a client with routing, the default, also calls the function to list the nodes. Any failure of that listing is now ignored, and the request meets it itself. The test's routed case fails without that.
