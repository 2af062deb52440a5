# A sync that named an unedited source got 500

- **Found by** an independent tester (a model).
- **Effect.** That is not final, so a client repeated it for ever.
- **Cause.** A stated source was looked up among the edits unchecked, once a colleague's join had brought it into the family.
- **Fix.** Only an edited feature counts as a source in the merge. The commit refuses any other with 422.
- **Tests.** `test_a_sync_that_names_a_source_which_it_does_not_edit_is_refused` in `tests/pieces/test_doubts.py`.
- **Cost.** None.
