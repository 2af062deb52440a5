# GDAL stored made-up values, and exited with 0

**Found** by an independent tester (a model), in the part that attacked the latest fixes.

**Seen.** A guest's `ogr2ogr -limit 5` through a balancer gave 1 for every integer and `text` for every text.

**Cause.** [The sample was made up](../gdal-sample.md), and a node without a note of it took the first page for it. The guests' quota had let the schema's note through, and not the sample's.
0.4.0 could likewise give the word `text`, for text like a date in a field named `id` or like `km/h`.

**Fix.** A sample has only true rows. For such text it takes GeoCouch's form, as later pages do. A guest pays for both notes with the first.
A node without the notes also served later pages unprotected, so that GDAL made a date of `1-2-3`, and 0 of a missing `id`. It now works out what they would say.

**Test.** `test_a_first_page_that_is_taken_for_the_sample_is_true`, `test_a_sample_has_no_feature_that_is_not_stored`, `test_gdal_looks_up_one_id_exactly`, `test_a_guests_later_page_is_spelt_alike_at_a_node_without_notes` and `test_guests_quota_never_parts_the_note_of_a_sample_from_that_of_its_schema`.

**Cost.** The three bugs that the made-up sample mended are open again. GeoCouch's form gives those few layers the empty fields `_id`, `_rev` and `varde:unused`. A guest's sample takes one more read.

**Left.** If the note fails to commit, and a read that stops within a page then changes nodes, GDAL itself respells text like a date, as in 0.4.0 (`test_gdal_with_a_limit_keeps_text_like_a_date_if_the_note_of_its_sample_is_lost`).
