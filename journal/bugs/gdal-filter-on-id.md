# GDAL found the wrong features for `id = 'a'`

**Found** in earlier testing, and listed as a fault of the client.

**Seen.** `id = 'a' OR id = 'b'` gave only `b`, and `id = 'B#1'` gave `B`.

**Cause.** If the first id of its sample is text, GDAL answers any filter with such a term by fetching the last id, unescaped.

**Fix.** That id is null in [the sample](../gdal-sample.md), so GDAL tests the filter itself.

**Test.** `test_gdal_finds_the_ids_of_a_filter`, with 3.6.2 and 3.12.2.

**Cost.** `id = 'a'` reads the whole layer, as `id IN ('a')` did, and ignores case like GDAL's other comparisons.

**Tried.** On paper: offering `id` as a queryable would keep the quick read. But `NOT (id = 'a')` and `NOT (id = 'a' AND n = 1)` then arrive alike, and need different answers.
