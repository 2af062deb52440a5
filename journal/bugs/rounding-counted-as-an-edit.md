# QGIS's rounding of an export was stored as edits

- **Found by:** the manual, which admitted it.
- **How it showed:** After QGIS saved a GeoJSON or CSV export, every geometry counted as edited. An edited feature also got 3.0 for 3, and nulls for absent fields.
- **Cause:** Import compared exactly, and sent the row as the file spelled it.
- **Fix:** `with_untouched_as_given` puts back each value and vertex that differs from the base's only in spelling or past 15 digits.
- **Test:** `test_a_moved_vertex_leaves_the_others_unrounded` and `test_real_qgis_changes_only_what_its_user_does`.
- **Cost:** A move of under 1e-13 of a coordinate, which is under a micrometre, is not stored. Nor is a change of under 1e-14 of a real number.
