# Clients said "nothing was written" of a stored commit

**Found by** an independent tester (a model), in clients.

**Showed as** `Unavailable` from Python's `retry()` during the outage that had lost the reply; an insert stored twice after a read between the tries; and
`varde workspace commit` failing after 15 seconds, or after a lost reply, while its commit landed.

**Cause.** Doubt was a local of one call, and a 408 or a certificate error ended it. A transaction's body was built anew for each try. The commands made
one try, without a key.

**Fix.** Python keeps the key and the doubt in `Tries`, which a transaction or a workspace's commit holds until the cluster itself has answered, and a
transaction keeps its body. The C++ client keeps its doubt likewise. `Remote::send` gives every change a key, waits while the node is alive, repeats for
30 seconds after a lost reply, and then says that the outcome is unknown.

**Tests.** The two tests of doubt in `tests/python_client/test_python_client_doubts.py`; `test_commands_find_out_what_became_of_a_lost_reply` in `tests/api/test_repeats.py`.

**Cost.** Adding a write to a transaction that is in doubt raises `ValueError`.
