# A restore went on across an override, and lacked features

**Found by** an independent tester (a model), in the part on the operator's tools.

**How it showed.** Two disks were lost during a restore. After `trust-disk`, the second run exited with 0, and features were missing.

**Cause.** The override lost parts that had been acknowledged, and the restore went on from its mark.

**Fix.** A cluster that has had an override neither begins nor finishes a restore.

**Considered.** Dropping the mark would not help a command that runs on through the override.

**Cost.** The operator starts again with a new cluster.

**Test.** `test_a_restore_does_not_go_on_after_an_override`.
