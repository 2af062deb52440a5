# Tokens' claims were read too loosely

**Found** by an independent tester (a model) of inputs that users of other systems report.

**Seen.** With `--user-claim email`, a token with `email_verified: false` passed for the address's owner. Scopes in a list gave no rights, and a provider behind a web firewall could not be reached. Another tester noted that `crit` and a textual `nbf` were ignored.

**Cause.** None of these was looked at, and requests had no `User-Agent`.

**Fix.** Such tokens are refused, lists of scopes count, and requests name Varde. A token that says nothing about verification is still accepted, since the claim is optional.

**Test.** `tests/access/test_sign_on.py`.

**Cost.** Users whose provider calls their address unverified are shut out.
