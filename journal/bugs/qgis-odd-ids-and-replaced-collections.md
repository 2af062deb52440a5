# QGIS showed no features, or deleted none, for some ids

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** One id from 2^63 emptied the layer, an id that ends in `/history` made it read-only, and a deletion from a collection that had been made anew was reported as done.
- **Cause:** GDAL cannot read that integer, the path is another route's, and a missing feature counts as deleted.
- **Fix:** The first is sent as text and the second escaped. The third gets 412.
- **Test:** `tests/gis_clients/test_gis_pages.py`, `test_a_layer_of_a_replaced_collection_deletes_nothing_in_vain`.
- **Cost:** None known.
