# A sync listed its clashes in two refusals

- **Found by** an independent reader (a model) of the tests.
- **It showed** as a second list of clashes after the first had been answered.
- **Cause.** The client lists edits of values that came in unseen by itself, and stopped there.
- **Fix.** It also sends the other edits as withdrawn, which lands nothing and lists their clashes.
- **Test.** `test_no_row_goes_and_no_type_changes_beneath_a_program_that_is_editing`.
- **Cost.** One more request in that case.
