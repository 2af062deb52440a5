# A closed collection went unmentioned, and showed a CRS that it did not have

**Found by** independent testers (models) of [the catalogue's fix](catalogue-loses-a-proposals-description.md).

**How it showed.** `varde status` said that all was well, and the description of a collection whose CRS had been erased said CRS84. If 0.3.0 had erased it and a `PATCH` had followed, the collection was not even closed, and searches missed all its features.

**Cause.** Only the routes for features looked for the damage. 0.3.0 keeps no second record of a CRS to compare with.

**Fix.** `GET /cluster` lists closed collections, and `varde status` fails on them. A description has `closed`, and no `storageCrs` or extent of its own if the CRS is lost.
The features themselves are the second record: every release has refused degrees beyond 180. So on a map that 0.3.0 has had, the catalogue's leader closes a collection in CRS84 that has a feature beyond 1,000. An admin's opening is final, whichever CRS it names.

**Tests.** `test_a_collection_that_has_lost_its_crs_is_closed_until_that_is_named`, `test_an_erased_crs_is_found_although_a_later_patch_has_hidden_that`.

**Cost.** On such a map, each leader of the catalogue asks once for each collection's extent.

**No fix exists** for two cases, since sound use leaves the very same bytes.
- The erased CRS was in degrees too, or the collection was empty: its rows are those of a collection that was made in CRS84.
- Every cache that confused two collections is gone: a row has its collection's number and never its name, so it is the row that a client would have written to the other collection on purpose.
