# A command that changes something waited an hour for a frozen node

- **Found by** reading the code. `varde snapshot pin` against a paused node had not ended after 70 s.
- **Cause.** Its try may take an hour, on the understanding that a health check ends it sooner. But the client ran that check only if it knew a second node.
- **Fix.** A try with a long timeout always has the check. Commands' reads now go the same way, since a wide count may take over 15 s.
- **Test.** `tests/failures/test_silent_nodes.py`.
- **Cost.** None.
