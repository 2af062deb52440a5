# An old row overwrote a change of type

**Found** by an independent tester (a model) of the fixes to files and GIS clients.

**Seen.** A row that GDAL had read before a sync undid an added part, added heights, or text changed to a number, without a clash.

**Cause.** The row was fitted to the new version, and only then compared with the old one.

**Fix.** It is read as an edit of the old version for that comparison.

**Test.** `test_an_old_value_clashes_although_the_new_one_is_of_another_type`.

**Cost.** An edited row is read once more for each of its replaced values.
