# A merge of pieces copied or lost a unique key

- **Found by** an independent tester (a model).
- **Effect.** A fix of a key was copied to a colleague's piece, so every sync was refused and no answer helped. Equal splits that kept opposite halves cleared the key on both.
- **Cause.** The merge knew no keys.
- **Fix.** A key passes only to the piece that has taken over the old one. Otherwise it is contested, and stays where it is.
- **Tests.** `test_a_unique_key_passes_to_no_piece` and `test_equal_splits_that_keep_opposite_halves_keep_the_key` in `tests/pieces/test_doubts.py`.
- **Cost.** One question.
