# A rebase just after a deletion hid it from a workspace of 0.2.0

**Found by** an independent tester (a model), trying to break the fix that tells an owner of a deleted collection.

**How it showed.** The collection was deleted at one node, and the workspace rebased at once at another. Its commit then landed the rest without the 410.

**Cause.** Such a workspace has no list of the collections that it wrote to, so it learns of a deletion only while its base is before it. The rebase judged that by a cached catalogue.

**Fix.** For those workspaces, a rebase refreshes the catalogue first. That costs one round trip.

**Test.** `Upgrade.ARebaseHidesNoDeletionFromAnOlderWorkspace`, and with the released program `test_a_rebase_hides_no_deletion_from_a_workspace_of_the_last_release` in `tests/upgrade/test_upgrade.py`.
