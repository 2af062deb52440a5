# One fast clock lengthened a token

**Found** by an independent tester (a model) of power cuts and clocks.

**Seen.** A token of three seconds, made at a node whose clock was a day fast, lasted a day at every node.

**Cause.** Its expiry was counted from that node's clock.

**Fix.** It is counted from the date that a majority agrees on.

**Test.** `test_one_fast_clock_does_not_lengthen_a_token`.

**Cost.** Making such a token waits while the clocks are being set.
