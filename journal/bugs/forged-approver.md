# An editor could forge the approver on record

**Found** by an independent tester (a model) of rights and HTTP.

**Seen.** A workspace was handed to `oidc:x`, a line break and `chief`. The feed then named `chief` as the approver.

**Cause.** Sign-on and sharing each had a check of names, and only one refused the characters that part the names in a record.

**Fix.** Both use one check. Names that are already in a workspace lose those characters when it lands.

**Test.** `test_a_workspace_takes_no_name_that_a_token_cannot_have`.

**Cost.** None.
