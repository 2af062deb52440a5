# A row of an export replaced a feature outside it

- **Found by:** an independent tester (a model) of files and GIS clients.
- **How it showed:** The new part of a split parcel, given a free id, replaced a parcel of another district. Without `varde_id`, a GeoPackage's rows replaced the features 1, 2 and 3.
- **Cause:** For an id that the base lacked, import trusted the row's etag. That is a commit's timestamp, which all its features share.
- **Fix:** With a base, an etag counts only beside the id that it was exported with. An export without `varde_id` is refused.
- **Test:** `test_a_copied_etag_replaces_no_feature_outside_the_export` and `test_the_numbers_of_an_exports_rows_are_not_taken_for_ids`.
- **Cost:** A file beside the base of an older export has its newer features refused.
- **Without a base,** GeoJSON now has `etagOf` beside each etag, a hash of the id. The etag itself must stay one that `If-Match` takes. That adds 20 bytes to a feature, and the server passes the member over
  (`test_a_copied_etag_replaces_no_other_feature_without_a_base`). An export by 0.4.0 lacks it.
- **Rejected:** Taking such a row for a new feature. Beside the base of a later export, it would bring back what a colleague has deleted.
- **What went wrong:** an independent tester (a model) of this fix found that rows without etags still replaced the features of their ids, as when GeoPandas numbers them anew.
  A changed row without an etag is now refused if others have one. A file with none is refused if a geometry has passed from one id to another (`test_rows_that_are_numbered_anew_replace_no_other_features`). That cannot see features without geometry, or whose geometry was rounded too.
