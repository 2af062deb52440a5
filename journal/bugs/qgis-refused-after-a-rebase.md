# After any rebase, QGIS was refused the workspace's own features

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** A road that the workspace had changed before the layer was opened got 412, although nobody had touched it, and a split in that save lost a half.
- **Cause:** Once the base had moved, every version after the old base counted as brought in by the rebase.
- **Fix:** Such a version is stale only if the live map's feature has changed between the two bases.
- **Test:** `test_a_rebase_makes_only_what_it_changes_stale`.
- **Cost:** One more read for such a write.
