# Of several long landings at once, some get 429 (open)

- **Found by** an independent tester (a model) of load.
- **It shows** as 429 "its rules take too long to check" after 8 s, for workspaces of 60 detailed polygons under `noOverlap` that each land alone. Nothing is written, and a later repeat lands.
- **Cause.** Each check keeps three batches, of a second or more each, in the queue of its loop's two costly threads. It earns time when one of its own ends.
  So with about four checks ahead of it, its first batch does not end within the request's 8 s.
- **Tried.** Batches of 250 ms. Of eight landings, three were refused instead of four, and the rest took 36 s instead of 21 s (single runs on a crowded machine). Each batch prepares its shapes anew. Not kept.
- **Rejected.** Earning time while waiting in that queue. This refusal is what bounds the queue, in which sign-on checks and large writes also wait, with 8 s of their own.
  A fix needs a separate line for long checks, in which waiting earns time and holds no place in that queue.
- **Test.** `OpenLongCheck.OfManyLandingsAtOnceEnds`, an expected failure.
