# An answer to a clash was half applied for an editor with an area

**Found** by an independent tester (a model), who used the map page with sign-on and areas.

**Seen.** "Keep mine" rebased, the deletion of the colleague's part then got 403, and Commit doubled that stretch of road.

**Cause.** The rebase and the parts' writes are two steps. Nothing asked first whether the parts may be written, and a final refusal was said once and forgotten.

**Fix.** The writes to a colleague's parts are first tried in a spare workspace, and a 403 there refuses the rebase. If parts still fail to follow, for a rule or a race, the browser keeps a note, and Commit asks.

**Test.** `test_an_answer_that_needs_a_part_beyond_ones_area_is_refused_whole`, `test_commit_asks_before_it_goes_on_without_a_part`.

**Cost.** Three more requests for such an answer by an account that is no admin. A tab that closes just then leaves an empty workspace named "trial".

**Tried.** Rejected: giving the page the account's areas, which would repeat the server's test of rights in another language.
