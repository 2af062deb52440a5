# The map page said "withdrawn" of an approval that stood

**Found** by an independent tester (a model), who used the map page while its node failed.

**Seen.** After one lost reply, a later Withdraw or Share with the same content did nothing, and the page reported success.

**Cause.** The page kept the retry key until its next change, so the new wish got the old result.

**Fix.** For these two, a repeat that succeeds is followed by a try with a new key (`ensure` in `web/api.js`).

**Test.** `test_a_wish_is_not_taken_for_the_repeat_of_an_old_one`.

**Cost.** One more request after a lost reply.
