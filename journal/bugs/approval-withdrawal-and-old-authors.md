# An approver could not withdraw, and an admin approved her own old writes

- **Found by:** an independent tester (a model), in the part edits.
- **How it showed:** Once the owner had stopped sharing, the approver's DELETE got 403. After an upgrade from 0.1.0, an admin approved a workspace
  that she had written in.
- **Cause:** Withdrawing needed the right to look. Format 1 did not record who wrote, and that was taken for nobody.
- **Fix:** The approver may always withdraw. A workspace that may have writes from format 1 needs an approver who is not an admin.
- **Test:** `test_an_approver_can_withdraw_after_the_sharing_has_ended`. For the second, `Approval.IsNotAnAdminsToGiveWhereFormat1MayHaveWritten`.
- **Cost:** Admins cannot approve such workspaces.
- **What failed:** One that 0.2.0 has both written to and rebased since cannot be told from its own, and the first fix let it pass. Now every workspace from before format 3 counts, if the cluster had collections under format 1.
