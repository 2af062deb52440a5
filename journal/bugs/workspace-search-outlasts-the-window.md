# A search by distance in a workspace never ends in one seed (open)

- **Found by** the simulator: seed 7,460 at `703a2dc`, which is its only test.
- **Showed as** 503 "the search took too long" after 5 s, on one healthy node.
- **Likely cause.** The seed cuts work into slices of 2 µs, and has a recent window of 2 s. The search sent few requests to its shard, so it was slow and not in a loop. A first page in a workspace pins nothing,
  so the workspace's state of that time had gone before it ended. Where the time went was not established.
- **Not fixed**, and no fix was tried. A request has less time than the default window of five minutes.
