# A sync did the opposite of a named answer

- **Found by** an independent tester (a model) of the clients.
- **It showed** as `--theirs X --keep mine` overwriting the colleague's X, and as `--theirs X` landing the edits of X once their clash had gone.
- **Cause.** An outdated answer fell back on `--keep`, and answers were looked at only after a refusal.
- **Fix.** A named feature never gets `--keep`. A batch with an edit to drop is sent as withdrawn, so it cannot land, and the edit is then dropped or listed anew.
- **Test.** `test_an_outdated_answer_does_not_become_that_for_the_rest`, `test_dropped_edits_do_not_land_when_their_clashes_have_gone`.
- **Cost.** `--theirs` for an edit that has no clash and was never listed is an error.
