# A landing's refusal ignored the body, and ended with the workspace

**Found** by two independent testers (models), of teams and of deleted collections.

**Seen.** A used key with another message got the old 409. After the workspace was discarded, a repeat got 404 in place of its refusal.

**Cause.** The record was named by the key alone, and was looked for only after the workspace had been read.

**Fix.** From format 5 the name includes the message and `shown`. Both names are looked up, so a refusal of an earlier release still binds. A missing workspace has its record looked up too.

**Test.** `test_a_used_key_with_another_body_makes_a_new_commit`, `test_a_refusal_outlasts_its_workspace`.

**Cost.** The look-up fetches two rows. A refusal from before the end of the upgrade binds every body with that key, as it did. The repeat of a 409 for a discarded workspace lists no clashes.
