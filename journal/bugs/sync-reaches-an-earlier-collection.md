# After a restore, a checkout synced with an earlier collection of its name

- **Found by** an independent tester (a model), who checked offline sync.
- **It showed** as an edit on an unrelated road, and a new feature six degrees too far west.
- **Cause.** A sync knew a collection only by its name and the time of the copy.
- **Fix.** The file records the collection's identity, a hash of its id and of the request that made it, and the node refuses another. A file from 0.4.0 gets one at its first sync. Until then it follows a restore only if the CRS and the kind of ids agree, and the features do: the layer is empty, has or has edited a version as old as the backup, or shares an id that the cluster made. Or the backup has none of its features, and no id stands for two geometries.
- **Test.** `test_edits_do_not_reach_an_earlier_collection_of_that_name`, `test_after_a_restore_its_features_tell_whether_it_has_its_collection`.
- **Cost.** A header of 17 bytes for each collection. A file from 0.4.0 whose features tell nothing is refused. One cannot tell its collection from a like one that is empty.
- **What failed.** The first fix wanted a version as old as the backup in each layer of such a file. A tester of it showed that one layer that was empty in the backup kept all the lost edits from being sent again (`test_it_follows_a_restore_with_layers_that_are_newer_than_the_backup`).
- **Without a retry key,** a collection that the backup lacks and its replacement got the same id, and so one identity, as an independent tester (a model) of restores showed. Such a collection now gets a hash of the cluster's secret and the time in place
  of the request's digest, and the client always compares the CRS (`test_edits_do_not_reach_a_collection_that_was_made_again_without_a_key`). That leaves two which were both made by an earlier release.
