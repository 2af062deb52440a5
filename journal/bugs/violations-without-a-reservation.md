# Listings of a large workspace's violations took gigabytes

- **Found by** an independent tester (a model), who strained the limits.
- **It showed** as 1.8 GB, and no answer, for 40 requests at once.
- **Cause.** Each inspected the whole workspace, and reserved nothing.
- **Fix.** Each reserves by the workspace's rows, as large writes do by their bodies. The node now peaks at 224 MB.
- **Test.** `test_listings_of_violations_take_turns`.
- **Cost.** Those whose turn has not come in 4 s get 429: 38 of the 40, on a crowded machine.
- **Left.** A workspace's commit inspects in the same way, without a reservation.
