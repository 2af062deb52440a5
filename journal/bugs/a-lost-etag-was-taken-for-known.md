# An ETag that a restore had lost was taken for known

- **Found by** two independent testers (models).
- **Effect.** A fix of a piece spread over the whole road, with no clash. A tablet's deletion of another's lost road counted as landed, and the other's sync then added the road.
- **Cause.** The server looked for splits after that time and found none, and took an edit whose result the map had for done.
- **Fix.** Such an edit is contested, unless the feature has its base's shape and old values. See [the design](../replaying-lost-commits.md).
- **Tests.** `tests/offline/test_sync_replays.py`: a colleague's lost piece, edits that undo another's, and any client's fix.
- **Cost.** A checkout of an earlier release does not send the shape with a fix, so each of its fixes of a lost version asks.
