# A reference to an unsaved piece named another road

**Found by** an independent tester (a model), in the part on the QGIS plugin.

**How it showed.** A sign whose road was chosen as an unsaved piece referred to the other part, and one for a new road to nothing.

**Cause.** The list offered unsaved features by `varde_id`, which is the original's for a piece, and empty for a new feature.

**Fix.** Lists by `varde_id` offer only saved features, also in older projects. The server makes most ids, so the plugin cannot give one before the save.

**Cost.** A new road must be saved before a sign can refer to it.

**Test.** `test_a_list_of_references_offers_only_saved_features`, in `tests/qgis_plugin`.
