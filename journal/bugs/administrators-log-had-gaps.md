# The administrators' log had gaps

**Found** by an independent tester (a model) of rights.

**Seen.** An admin deleted a feature in an editor's workspace, and tried to make an account after his own was revoked. Neither was logged.

**Cause.** Routes that write features were left out, and so was every request whose token named nobody.

**Fix.** An admin's writes in any workspace are logged. So is administration with a refused token, as `unverified` and the account that the token names. Its body and a long target are left out, since anyone can send one.

**Test.** `tests/access/test_admin_log.py`.

**Cost.** Two log lines for each of an admin's writes in a workspace, also in his own: its owner is not known before the request has run.
