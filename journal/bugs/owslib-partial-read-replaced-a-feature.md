# OWSLib replaced a feature with a partial or reprojected read

- **Found by:** an independent tester (a model) of GIS clients.
- **How it showed:** After a search with `properties=`, an update wiped the other fields. After one with `crs=`, it swapped the axes.
- **Cause:** The `etag` member that guards an update was the same for every representation.
- **Fix:** Such a read gets a weak tag, and an update that carries one gets 412.
- **Test:** `test_owslib_replaces_no_feature_with_a_partial_or_reprojected_read`.
- **Cost:** That tag does not serve for a deletion either.
- **Rejected:** Leaving the member out. A workspace takes updates without one.
- **What went wrong:** an independent tester (a model) of this fix found that an update that named its CRS in `Content-Crs` got 412 too. The weak tag of a whole feature now has the CRS, and serves an update in that (`test_owslib_updates_in_the_crs_of_its_read_if_it_names_that`).
