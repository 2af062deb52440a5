# A landing's 403 passed for final, and was not

**Found** by an independent tester (a model) of teams, reverts and retry keys.

**Seen.** A demoted admin's keyed repeat got a final 403, although the workspace had landed. A commit that got that 403 landed once its sender was an editor.

**Cause.** Who may edit a workspace is checked before the key's record, and that refusal is not recorded.

**Fix.** Any 403 of a keyed commit that its key does not record has `WWW-Authenticate`, like other refusals at the door. Recording it instead would let any account write beside any workspace.

**Test.** `tests/access/test_landing_rights.py`.

**Cost.** None.
