# Doubts chained through a town

- **Found by** an independent tester (a model), in the new recognition, before any release.
- **Effect.** After a colleague's resurvey, `"mine"` for one field of one road deleted 5,073 of their 5,134 new roads. With 45,000 large roads, a sync of one field got 413.
- **Cause.** Each new road was in doubt with the old ones at its junctions, so the town was one family, and was fetched whole.
- **Fix.** Past 16 guessed pieces a family's doubts are dropped, and each edited feature is contested alone. Tracing follows doubts for 40 steps.
- **Test.** `test_mine_for_one_road_does_not_undo_a_whole_resurvey` in `tests/pieces/test_doubts.py`.
- **Cost.** There, a road that `"mine"` brings back lies on their new ones.
