# Import did not know the ids of its additions

- **Found by** an independent tester (a model) of the fixes to exports.
- **It showed** where the server makes the ids. After `--allow-duplicates`, a second copy of the export overwrote the first once a colleague had edited the first's addition, and a repeat after an undo stored nothing.
  Without that option the repeat failed once the undo had left the history.
- **Cause.** The base only numbered the additions, so import sought them by content, and could not tell an edited one from a deleted one.
- **Fix.** Import chooses the id of every addition to an export, also with that option, and the base has its tag in place of the number.
- **Tests.** `test_a_copy_that_lacks_an_addition_which_a_colleague_has_edited_replaces_nothing`, `test_additions_can_be_repeated_although_their_removal_has_left_the_history`.
- **Cost.** Such additions are checked for a taken id, as the others are. An addition that 0.4.0 noted counts as present unless the history shows its deletion, which can cause one needless clash.
