# QGIS's rounding of an export was stored as edits

- **Found by:** the manual, which admitted it.
- **How it showed:** After QGIS saved a GeoJSON or CSV export, every geometry counted as edited. An edited feature also got 3.0 for 3, and nulls for absent fields.
- **Cause:** Import compared exactly, and sent the row as the file spelled it.
- **Fix:** `with_untouched_as_given` puts back each value and vertex that differs from the base's only in spelling or past 15 digits.
- **Test:** `test_a_moved_vertex_leaves_the_others_unrounded` and `test_real_qgis_changes_only_what_its_user_does`.
- **Cost:** A move of under 1e-13 of a coordinate, which is under a micrometre, is not stored. Nor is the shortening of a longer real number to 15 digits.
- **What went wrong:** an independent tester (a model) of this fix found that a tolerance of 1e-14 swallowed an edit of the 15th digit, and that numbers in lists and CR LF in CSV were still respelled.
  A rounding must now shorten the number, and is recognised at any depth (`test_an_edit_of_a_last_digit_is_no_rounding`, `test_what_gdal_does_to_lists_and_line_breaks_is_no_edit`).
