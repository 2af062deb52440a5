# Undoing a batch of splits and joins doubled roads and lost fixes

- **Found by** an independent tester (a model), in three ways. The seeded test below found two more.
- **Effect.** With nothing contested, `revert --batch`:
  1. laid a road over a colleague's piece, if they had split it between two of the batch's commits;
  2. lost or spread a later fix, if the batch had split or joined one road twice;
  3. erased a fix to a feature that the batch had made and later split;
  4. dropped a colleague's value that the batch had overwritten, on any feature;
  5. brought back a piece that a colleague had joined to its road again, if the road also differed in a field. This took no batch.
- **Cause.** Each id went back to its own first write, which need not make a map that ever existed. The commits' ties were united and not composed. A feature that looked the same before and after was left out, whatever it had passed on.
- **Fix.** `coordinator/history/reversal.cc` judges tied features as a group, and [the decision](../undoing-tied-features.md) has the rule. The shards report when a batch wrote each feature, and whether it overwrote others.
- **Tests.** `tests/history/test_batches_of_pieces.py`: each case by hand, and seeded games whose oracle knows only stretches of ground.
- **Cost.** See the decision.
