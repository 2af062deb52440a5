# A proxy's 502 or 503 was taken for the cluster's answer

- **Found by** an independent tester (a model), in clients.
- **Showed as** Python saying "nothing was written" of a stored commit after a proxy's 503, and as commands, imports and exports that ended at one 502. `varde workspace commit` failed although it had landed.
- **Cause.** Both clients went by the status alone. Only a node's 503 says that nothing was done; a proxy may have passed the request on first.
- **Fix.** A status from 500 that no node made counts as a lost reply: the request is repeated with its key, and otherwise stays in doubt.
- **Tests.** `test_a_proxys_503_does_not_say_that_nothing_was_written` and `test_a_commit_is_repeated_after_a_proxys_own_error`. Both fail without the fix.
- **Cost.** Behind a proxy with no node left, a change ends in doubt although nothing was sent.
