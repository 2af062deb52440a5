# A QGIS layer saved over a feature of an undeleted collection

- **Found by:** an independent tester (a model) of GIS clients.
- **How it showed:** A layer that was open on a delivery overwrote the road with the same id in the collection that was brought back in its place.
- **Cause:** A version older than the layer's opening counted as seen, and an undeletion keeps old versions. Only deletions checked whether the collection was newer than the layer.
- **Fix:** Every save checks it.
- **Test:** `test_a_layer_changes_nothing_in_a_collection_that_was_undeleted_under_it`.
- **Cost:** Such a layer must be added again, also to add features.
