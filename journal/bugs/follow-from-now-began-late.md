# `follow(..., "now")` began at the first round of the loop

**Found** by an independent tester (a model), in the part on clients.

**Seen.** Subscribing, loading and then looping missed the commits in between.

**Cause.** It was a generator, so nothing was sent at the call.

**Fix.** "now" is resolved at the call. No other public generator takes a time.

**Test.** `test_following_from_now_begins_at_the_call`, which fails without the fix.

**Cost.** One request.
