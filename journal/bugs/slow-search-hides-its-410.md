# A slow search outside a workspace's box got 503, not 410

- **Found by** the simulator: seed 13,341 at `de98b70`.
- **How.** A search by distance reached beyond the workspace's `bbox`, and got "the search took too long" on every repeat.
- **Cause.** A 410 becomes a 503 if the search took half the recent window, since the workspace's own state may then have expired. But a search starts over once after a 410, and both tries were counted.
- **Fix.** Only the last try counts. With nothing else changed, that seed's search got its 410.
- **Test.** `SlowSearches.OneOutsideAWorkspacesBoxIsToldThatTheHistoryIsGone`.
- **Cost.** None.
- **Again,** when a handover made the last try slow. A search whose area is outside the workspace's pin now keeps its 410 however long it took.
- **And for one by id or by distance,** whose area is not known beforehand. The node now asks the catalogue whether the time of the workspace's state is still kept everywhere. If so, it was the base that had gone, and the 410 stands.
  `SlowSearches.SoIsOneByIdOrByDistance`. It costs one call to the catalogue for such a refusal. Without an answer from it, the search still gets 503.
