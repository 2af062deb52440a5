# An old approval of a half-deleted workspace survived the upgrade

**Found** by reading the fix that ends an approval with the loss of a collection.

**Seen.** A workspace that lost a collection under 0.3.0 or 0.4.0, and was told so or rebased there, landed its other half under the old approval.

**Cause.** Those releases kept the approval, and their rebase erased the list of losses.

**Fix.** A record notes that its approval has been written under format 5. Without that note the approval is void if the record lists a loss, or if it has been rebased and a collection that is not newer than its newest has ever been deleted.

**Test.** `test_old_approvals_stand_only_for_whole_changes_and_old_refusals_stay`, with both releases.

**Cost.** An approved workspace that was ever rebased, and is open across the upgrade, may need a second approval without cause. Until every node is upgraded the old rule holds, since an old node would land it anyway.
