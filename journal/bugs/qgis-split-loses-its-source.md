# A split in QGIS rounded vertices, or lost types and unseen fields

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** In a workspace, the new half of a road that the workspace had added was rounded. If a value of a half was changed before saving, 2 became "2" and undeclared fields were dropped.
- **Cause:** Former vertices were sought only at the workspace's base, and the source of a half only by equal values.
- **Fix:** The layer's map is read as it was at up to four moments since its opening. The source is the feature that this layer has changed and that has given up the half's vertices.
- **Test:** `test_a_half_that_is_changed_before_it_is_saved_keeps_the_rest`.
- **Cost:** Up to three more searches for each new feature.
- **What failed:** It left [close vertices](qgis-split-confuses-close-vertices.md) and [late saves](qgis-late-split-is-rounded.md).
