# The QGIS plugin stated too few sources for a split and a merge in one save

- **Found by** an independent tester (a model).
- **Effect.** A user split a road, merged its end with the next one, and saved. A colleague's fix of the first missed that stretch, and one of the second spread over it, unasked. With clients' own ids no merge could be saved at all.
- **Cause.** The plugin stated only stored features that were deleted, and the server believes a statement to be whole. A piece of an unsaved merge was stated as a piece of the feature whose id it carried. The merged feature also carried the id of one that the save deleted.
- **Fix.** Where a split and a merge have both made a feature, the plugin states nothing, and the server recognises it by its shape: surely if it is exact, and otherwise as a doubt that asks. A merged feature gets a new id, as a piece does.
- **Test.** `tests/qgis_plugin/test_tangles.py`.
- **What failed.** The first fix missed a merge that keeps an unsaved piece, which is then split again. Another tester found that.
- **Cost.** If such features are also moved before the save, a race with them asks where a full statement would not.
