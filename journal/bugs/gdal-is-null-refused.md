# GDAL could not filter by IS NULL

**Found** by an independent tester (a model), in the part GIS clients.

**Seen.** `-where "name IS NULL"` got 400, and `ogrinfo` counted 0.

**Cause.** GDAL was offered `cql-text` and no queryables so that it would send nothing. But in that language it sends `IS NULL` for any field.

**Fix.** It is offered `json-filter-expr`, in which every field must be a queryable. It then sends only comparisons of constants. One of two integers, as in `1 = 1`, is answered.

**Test.** `test_gdal_finds_the_rows_of_a_filter`, with GDAL 3.6 and 3.12.

**Cost.** Other tests of constants, such as `'a' = 'a'`, are refused. GDAL used to test those itself.

**Tried.** Accepting `cql-text` was ruled out by GDAL's source: it quotes no name, and sends `NOT (a IS NULL AND b = 1)` just as `a IS NOT NULL`.
