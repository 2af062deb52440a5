# An import after a restore resent half of a split

- **Found by** an independent tester (a model).
- **It showed** after an undeletion or a restore. The next import of an export named a clash with the file's own split, and advised `--overwrite`, which deleted the piece.
- **Cause.** Import doubts every landed edit after a restore, but looks for each added feature. It left out the piece, which it found, and sent the shortening again by itself. The cluster took the file's split for a colleague's.
- **Fix.** A split has one fate. `splits_with` in `tools/bulk/earlier_rounds.cc` finds each round's splits again, so older bases need no new record. If a new piece has arrived, the whole split has, with all earlier edits of those features.
  The same kind had a second case: a clash of an edit in doubt advised `--overwrite` without asking the cluster, so a colleague's piece went unnamed. Import now asks with `withdraw=true`.
- **Tests.** `tests/pieces/test_restored_exports.py`.
- **Cost.** After a restore, each import looks for the splits of its earlier rounds. A clash in doubt of a reshaped feature takes one more request.
- **Not done.** If the cluster told up to when a collection has its original's commits, and the base recorded when each round ended, no edit would be in doubt.
