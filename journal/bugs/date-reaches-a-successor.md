# A date reached the successor of a deleted collection

- **Found by** an independent tester (a model), on long edits.
- **It showed** as an empty past, and as a feed that left a mirror with the deleted features, where the same moment as a timestamp got 410.
- **Cause.** `find_dataset` parsed `snapshot` and `since` by itself, and knew only timestamps.
- **Fix.** It calls `timestamp_parameter`, as the search and the feed do.
- **Test.** `test_a_date_does_not_reach_the_successor_of_a_deleted_collection`.
