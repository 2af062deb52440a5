# `--mine` overwrote a change that had never been listed

- **Found by** an independent tester (a model), who checked offline sync.
- **It showed** when a command with one answer was recalled and given a second.
- **Cause.** A clash that was not in the last listing counted as unchanged since it.
- **Fix.** An answer holds only if the last listing had that version and those contested fields.
- **Test.** `test_an_answer_holds_only_for_the_clash_that_was_listed`.
- **Cost.** An answer can no longer be given before its clash has been listed.
