# A rebase said 200 and did not do what its answers asked

- **Found by:** independent testers (models), in the parts edits, clients and map page.
- **How it showed:** "theirs" was ignored after a dependency had been dropped, after another tab's rebase, or with a misspelt id. "mine" dropped a
  change that had never been shown as contested.
- **Cause:** Answers were looked up by the clashes of the present, and not by those that were listed. A rebase to a time that the base had reached did
  nothing.
- **Fix:** Answers go by the listing. One that names no listed clash, a listing from an earlier base, and a "mine" that now contests more get 409 with
  a new listing. The record keeps a digest of the last rebase (format 3), so that its repeat still gets 200.
- **Test:** `tests/workspaces/test_workspace_answers.py`.
- **Cost:** A program that sends answers for features that were not listed now gets 409.
- **What failed:** Refusing every "mine" that contests more broke settling a clash by hand. So it is refused only where the listing showed something
  contested; elsewhere the plain answer is "merge", which was always checked.
