# GDAL showed 0 where a feature lacked a field named `id`

**Found** by comparing GDAL's layers before and after [its sample](../gdal-sample.md) was changed.

**Seen.** With text ids, and integers in a field `id`, a feature without that field came out with 0 there, and a warning.

**Cause.** GDAL puts a feature's own id into that field, and then converts it to the layer's type.

**Fix.** The opening records that its sample gave that field numbers. Its pages then have null there.

**Test.** `test_gdal_makes_up_no_number_for_a_missing_field_named_id`.

**Cost.** A survey and a small commit for each such layer that is opened, and one read at each further node that serves any layer.
