# The map page did not follow its own workspace

- **Found by** an independent tester (a model), who used the map page in Chromium.
- **It showed** as snaps to a junction that another tab had moved, "1 changed" above a commit of three, and "Approved" after the approval had ended.
- **Cause.** The page read a workspace again only after its own writes.
- **Fix.** `web/teamwork.js` polls it. The list of changes says when it is out of date, and is not replaced under a reviewer's eyes. Commit compares it first, and Discard names the other authors.
- **Test.** `test_the_page_follows_another_tab_in_its_workspace`, `test_commit_and_discard_tell_of_a_co_editors_changes`, `test_a_reviewer_sees_an_approval_and_a_workspace_end`.
- **Cost.** Two requests every two seconds from a visible page in a workspace.
- **Left.** A co-editor's save in the round trip between the comparison and the commit still lands unlisted. Closing that takes a condition on the commit itself.
