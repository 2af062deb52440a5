# A save to a workspace did not say which map it was drawn on

**Found by** a review of the known bugs (by a model).

**How it showed.** An edit that came along to a newer workspace landed detached from a line that its user had never seen.

**Cause.** `Varde-Seen` was sent only to the live map.

**Fix.** Every save sends it. The server takes the earlier of that and the workspace's base.

**Cost.** None.

**Test.** `test_an_edit_that_comes_along_to_a_newer_workspace_has_seen_no_more`, in `tests/qgis_plugin`.
