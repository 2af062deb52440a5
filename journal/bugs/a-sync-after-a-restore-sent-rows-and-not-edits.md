# A sync after a restore sent its rows, and not its edits

- **Found by** two independent testers (models).
- **Effect.** The sync exited with 0, and cut off half of a road that the backup had whole, or doubled a neighbour. A default that had been cleared came back. A deletion and a later drawing counted as a join, so a cascade was left out.
- **Cause.** `Layer.unsend()` moved a row's base back. The row kept colleagues' later changes, and all lost commits went as one.
- **Fix.** The file [replays each lost commit](../replaying-lost-commits.md) as it was made.
- **Tests.** `tests/offline/test_sync_replays.py`.
- **Cost.** A request for each lost commit. Nothing comes in until they have landed.
