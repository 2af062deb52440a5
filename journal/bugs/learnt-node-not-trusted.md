# Clients failed for good on the certificate of a node that they had only learnt of

- **Found by** an independent tester (a model), in clients.
- **Showed as** `varde import`, `varde export` and Python failing behind a TLS proxy, with an address that the user never gave, when the nodes could be reached too.
- **Cause.** A failed certificate check was taken for a mistake in the client's settings, whichever address it came from.
- **Fix.** Once any node has answered, such an address counts as unreachable, like one that leads to another cluster. Nothing is sent to it.
- **Tests.** `test_the_commands_pass_over_a_learnt_node_that_they_do_not_trust` and `test_python_passes_over_a_learnt_node_that_it_does_not_trust`. Both fail without the fix.
- **Cost.** If every certificate expires in mid-run, a client says so only when its patience has ended, and Python then raises `Unavailable`.
