# OWSLib's `If-Match: *` beat a stale `etag`

**Found** by an independent tester (a model), in the part on clients.

**Seen.** With `*` set for one service's deletions, another service's stale update undid a colleague's change.

**Cause.** OWSLib shares its headers among all objects, and the header had precedence.

**Fix.** Both must hold.

**Test.** `test_a_condition_for_other_writes_does_not_excuse_a_stale_update_from_owslib`, which fails without the fix.

**Cost.** To write a feature that was read blindly, drop its `etag` member.

**Tried.** Letting the `etag` count only under `*`. A second tester showed that a deletion's version can equal the updated feature's new one.
