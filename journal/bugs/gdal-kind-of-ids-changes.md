# An open GDAL layer lost ids, or was refused, when the first id changed its kind

**Found** by reading.

**Seen.** On the live map, a layer with FIDs was sent text ids, for which it has no field. In a workspace, a layer with text ids got 409, though it could hold any id.

**Cause.** The kind was chosen again for each read, and only workspaces compared it with the opening's.

**Fix.** Every opening keeps the kind that it was first given. Only an id that does not fit is refused.

**Test.** `test_gdal_keeps_ids_as_text_when_the_first_has_become_an_integer` and `test_gdal_is_refused_a_first_id_that_has_become_text`.

**Cost.** One more small commit for each opened layer with client-chosen ids. For guests it counts against their quota, which the workspaces' note had not.
