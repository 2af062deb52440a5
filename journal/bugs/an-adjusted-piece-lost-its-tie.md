# An adjusted piece lost its tie

- **Found by** an independent tester (a model).
- **Effect.** A split or a join that was moved by half a metre in a file was not recognised. A colleague's fix missed the piece, a cascade deleted the signs of a standing road, and `"theirs"` doubled or deleted a road.
- **Cause.** Lines had to agree within 5 cm, and anything else counted as unrelated.
- **Fix.** [A guess may only ask](../doubts.md). Anything within 5 m is one clash, and holds up a cascade.
- **Tests.** `test_an_adjusted_split_asks_about_a_fix`, `test_theirs_takes_back_all_of_an_adjusted_split` and `test_a_doubt_holds_up_a_deletion_until_its_referrers_are_seen_to` in `tests/pieces/test_doubts.py`, and `Races.AnAdjustedSplitDoesNotLoseAFix`.
- **Cost.** Such a piece is fixed by hand, and so are the signs of such a join.
- **What failed.** Nearness alone also tied a new footpath to the road that had been there.
