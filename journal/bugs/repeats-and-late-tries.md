# Repeats and abandoned tries took effect later

**Found by** independent testers (models): the design review, clients and core.

**Showed as** a repeated keyed `DELETE` that destroyed a successor collection; a 404 or 409 whose repeat succeeded; a committed write that was told 404
after its collection's deletion; and a paused node that woke and undid acknowledged changes to history, rules, settings, pins, approvals and dependencies.

**Cause.** Only transactions, reverts and workspace commits recorded every result under their key. Other routes ignored it or recorded only success,
Python repeated them without one, and a node ran requests whose clients had hung up.

**Fix.** `run_once` in `src/api/write/keys.cc`, described in [keyed-requests.md](../keyed-requests.md). Python and the commands send a key with every change.
A change whose connection is closed before it begins is refused.

**Tests.** `tests/api/test_repeats.py`; `test_a_late_try_undoes_no_later_call` in `tests/python_client/test_python_client_doubts.py`.

**Cost.** Format 3: until an upgrade has ended, requests to the catalogue honour keys only as far as 0.2.0 did. A client that half-closes its connection
after a write now gets 503, as it did after a read. For requests without a key, see [unkeyed-change-ends-late.md](unkeyed-change-ends-late.md).

**Also.** An abandoned repeat of a refused rebase listed the clashes anew, and so took the pin of the editor's listing, whose rebase later got 410. It now lists nothing once its client has gone. `RefusedRebase.*` shows it.
