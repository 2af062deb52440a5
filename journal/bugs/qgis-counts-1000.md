# QGIS counted 1,000 features in any larger layer

**Found** by an independent tester (a model), in the part clients and files.

**Seen.** `featureCount()` gave 1,000 of 3,000.

**Cause.** QGIS asks for a page of one and reads its `numberMatched`. Without that it counts by itself, and stops at 1,000.

**Fix.** That request gets the count. If counting takes over 3 s it is refused, at once from then on, and QGIS reports an unknown count.

**Test.** `test_qgis_gets_the_count_only_where_it_asks_for_it`, and `test_a_large_layer_has_its_true_count` with the real QGIS.

**Cost.** A count each time that QGIS asks.

**Tried.** A layer with a filter still counts to 1,000: QGIS then asks the server for no count.

**Left.** A layer with `maxNumFeatures` now has the collection's count (`test_a_layer_with_a_limit_counts_no_further`). No request names that limit: in a download it looks like a page size. A wrong count in every large layer was worse.
Leaving collections of up to 1,000 to QGIS's own count would mend only those. By its source it counts once for each reload, and then misses the features that it adds.
