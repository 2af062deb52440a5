# Doubts that were cut short, in silence

An independent tester (a model) found three regressions in plain use. All came from the limits on [doubts that chain through a town](doubts-chained-through-a-town.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `"theirs"` to a workspace's own resurvey of 100 roads took back 41, and doubled two stretches | The limit of 40 steps also cut the workspace's own ties | It cuts only theirs |
| A sync's deletion of a road that they had resurveyed landed unasked, and the ground stayed | A feature in doubt with no relatives was contested only if it was written | It is also contested if both sides have deleted it |
| A fix spread unasked over another road's ground | A new piece that lost a doubtful source kept its sure ones, and looked sure | It is in doubt |

Tests, in `tests/pieces/test_doubts.py`: `test_theirs_takes_back_all_of_my_own_resurvey`, `test_a_deletion_that_meets_a_resurvey_asks` and `test_a_piece_that_a_resurvey_has_extended_asks_about_a_fix`.

Cost: a workspace's own chain of doubts is traced to its end, one round of reads for each step. That was not timed.
