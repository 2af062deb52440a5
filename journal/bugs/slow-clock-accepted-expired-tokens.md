# A node with a slow clock accepted expired tokens

**Found** by a model's reading of the manual, which called it a limit.

**Seen.** A node whose clock was a day slow accepted a token of one second for as long as the test ran.

**Cause.** Each node checked expiry by its own wall clock alone.

**Fix.** It goes by the later of its own clock and the majority's, which it already follows for dates.

**Test.** `test_one_slow_clock_does_not_accept_an_expired_token`.

**Cost.** None measured. A node with a fast clock still ends tokens early, which is the safe side.
