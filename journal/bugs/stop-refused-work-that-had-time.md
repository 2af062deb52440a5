# A planned stop refused a commit that had time

- **Found by** an independent tester (a model) of the fix for [long reviews](review-outlasts-every-request.md).
- **It showed** as a refusal after 8 s, for a keyed transaction whose check took 10 to 18 s and whose node got `TERM` after 1 s.
- **Cause.** A stopping host earned no time at all, though its stop may take 20 s. A host also waited only 10 s for its requests, which ends a simulated node, though not a real one.
- **Fix.** Reviews and checks earn time until 18 s into the stop, which leaves the usual 2 s for an answer. The node, the host and the coordinator take that from one constant.
- **Tests.** `LongReview.LandsAtANodeThatStops`, `LongCheck.OfAKeyedTransactionEndsAtANodeThatStops`, and `LongReview.IsAnsweredByANodeThatStops` for work that takes longer.
  The first two fail if a stopping host earns no time, and the third if it earns time without end.
- **Cost.** A stop beside such work takes up to 18 s instead of 8.
- **Left.** Work that needs more gets 503 (`OpenLongReview.*`), and a longer count is cut off, as in 0.4.0. The manual promises both that a stop fails no request and that it ends within 20 s,
  and for work without a bound only one can hold. Waiting on would let any reader put off a restart for as long as he likes, and the package's unit kills the node after 30 s. That was not built.
