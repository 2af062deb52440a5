# A rebase stored what its listing had not shown, also under an approval

- **Found by** two independent testers (models): one attacked approvals, and one used the map page.
- **It showed** in three ways. An editor added a sign under the id of a colleague's, let a cascade take it, and rebased: the colleague's sign was deleted under an approval that showed only a change of speed. `"merge"` deleted a colleague's new sign that `merged` showed. And a sign's card said that it was gone, or that both answers were the same, while the answer about its road decided otherwise.
- **Cause.** The listing merged each feature by itself. The rebase had three more steps that the listing knew nothing of: it kept an erased addition as an edit, undid the workspace's own cascades, and undid a colleague's. Whether an approval outlived the rebase was judged from the edit before it, and not from the result.
- **Fix.** `Lander::aftermath_of` works out those effects for a set of answers. The rebase stores its result, and the listing shows it as `merged`, `related`, `dependsOn` and `mergedOtherwise`: see [the decision](../clashes-under-references.md). An erased addition is dropped once somebody else has its id. An approval outlives a rebase only if no carried feature differs from its base, before or after.
- **Found on the way.** `"merge"` let a sign that came back overwrite a colleague's new sign of that id. And under generated fields, a write that had changed nothing put its old `author` and `modified` over a colleague's, in a rebase that kept the approval.
- **Test.** `tests/fields/test_as_listed.py`.
- **Cost.** Where a clash is in a collection with references, a listing does the reads of two rebases, once for all its pages. Others cost nothing more.
- **What failed.** The first version judged what could come back by the present map, so a deletion between the listing and the rebase made them differ. The simulator found that in about 1 of 400 seeds. Both now judge by the listing's moment.
