# The recipe for a diverged node imported nothing

- **Found by:** an independent tester (a model) of the operator's tools.
- **How it showed:** Import said that nothing was edited and exited with 0. The recipe's next step wipes the only copy of those writes.
- **Cause:** The node has the cluster's name, so its export passed for one of the cluster. `--overwrite-all` refused new features whose ids the server had made.
- **Fix:** Import fails if the cluster never had the export's newest version. `--overwrite-all` adds a missing feature with its id, and the recipe names it.
- **Test:** `test_writes_that_the_cluster_never_had_are_not_passed_over_as_unedited`.
- **Cost:** Up to two requests. Once the export's time is no longer kept, the check notices only a feature that the cluster has in an older version.
