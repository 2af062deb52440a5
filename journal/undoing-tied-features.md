# Undoing features that splits and joins have tied

A revert is a three-way merge whose base is what the undone commits left. A batch has no such moment if others worked on the same ground between its commits. [The bugs](bugs/undoing-a-batch-of-splits-and-joins.md) came from assuming one for each id.

## Options

| Option | Outcome |
| --- | --- |
| Undo the commits one by one, the latest first, with a merge for each | Not built. A merge in the middle may be contested, and a workspace can ask only about its last |
| Contest every batch that has ties and met anyone | Not built. A fix of all pieces, or a later split, has one right result |
| Mark a tangle by a blank base, so that no format changes | Not built. It is silent where both sides have the same shapes and one lacks a field |
| Judge groups: compose the ties of one that the batch had to itself, and contest any other whole | Chosen |

`coordinator/history/reversal.h` has the rule. A tie through a join that was split again is doubtful, since no record says which piece has whose ground. An edit notes up to when it has seen ties, so a split from before the batch reached a road is not taken for a later one.

## Figures

The games of `tests/history/test_batches_of_pieces.py` make up to eight edits to three roads, so they clash far more than real work does.

| Colleagues edit | Games | Asked | Wrong |
| --- | --- | --- | --- |
| After the batch | 700 | 483 | 0 |
| Between its commits | 700 | 382 | 0 |
| Anywhere | 700 | 473 | 0 |

Opening the revert of a batch on one node of a crowded machine, three times in turn. "Before" also lacks the new recognition of ties.

| Batch | Before | After |
| --- | --- | --- |
| One fix, or one split | 17 to 26 ms | 15 to 20 ms |
| 20,000 fixes | 602 to 655 ms | 587 to 673 ms |
| 5,000 splits | 273 to 304 ms | 421 to 427 ms |

Tied changes are read twice, so that only their ties stay in memory.

## What failed

- The first version passed every case that was written by hand, and 8 of 1,600 games failed. It left out a tied feature that was already as before, and the merge then brought it back from history. It also missed an overwritten fix on a piece that the batch had made.
- The oracle first demanded that a value which a colleague's join had spread should stay. If that value was the batch's own, undoing it everywhere is as right, so it now takes either.
