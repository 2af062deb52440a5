# Renumbered rows replaced others unless their geometry gave them away

- **Found by** an independent tester (a model) of the fixes to exports.
- **It showed** in an export that had lost its etags, with no geometry or a rounded one.
- **Cause.** Only exact geometries were followed from id to id, and only between rows that the file still had.
- **Fix.** Rounded geometries and whole rows of values are followed too, also from rows that were removed.
- **Test.** `test_rows_that_are_numbered_anew_replace_no_others`.
- **Cost.** Without etags, a row that has no geometry or a new one cannot be given just the values that another has lost.
- **Left.** GeoJSON without its base, where a copy keeps its etag under the id of a feature outside the file. Its bytes are those of an edit of that feature. Refusing edits of both geometry and values would break pipes that work.
