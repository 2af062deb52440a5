# "mine" composed a third map

- **Found by** the simulator's seeds 80300848, 80301199 and 80200909, at `32f02f1b`.
- **Effect.** After chains of splits, joins and moved borders, `"mine"` doubled a stretch, or gave a road values of other pieces, uncontested.
- **Cause.** The merge chose by geometry which neighbours to leave and which features lay under a piece.
- **Fix.** [It reads no coordinate](../doubts.md#the-merge), and takes one side's shapes whole.
- **Tests.** `Races.*` of the simulator, whose checker states the invariants, `tests/pieces/test_moved_pieces.py`, and `test_mine_takes_all_my_shapes_and_contests_a_neighbour_that_they_have_drawn_anew`. The old seeds no longer play the same steps.
- **Cost.** More is contested after such chains, and `"mine"` also puts back a neighbour that was drawn anew.
