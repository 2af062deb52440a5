# Offline Editing changed other features than the edited ones

**Found by** an independent tester (a model), in the part on the QGIS plugin.

**How it showed.** Synchronised after a restart of QGIS, it changed two wrong roads and deleted a third.

**Cause.** Without a primary key, QGIS keeps feature numbers in the offline file. The plugin numbers features in the order in which it fetches them.

**Fix.** `varde_id` is the primary key. The test then showed that Offline Editing hands every changed value over as text, so that 30 was stored as "30". Text in a field of numbers or truths is now converted.

**Cost.** Offline projects that were made without the key find no feature, so their changes and deletions are skipped.

**Test.** `test_offline_editing_finds_its_features_after_a_restart`, in `tests/qgis_plugin`.
