# GDAL went on after a proxy had lost its schema or sample

**Found** in earlier testing, and listed as a fault of the client.

**Seen.** It exited with 0 without some fields, or without any. If only the sample's note was lost, a first page at another node showed the word `text` for text like a date.

**Cause.** Its first page was taken for the sample, and a schema that had been sent was taken for received.

**Fix.** The link after [a sample](../gdal-sample.md) leads to 409, and only a GDAL that took it for a page follows that. The sample also has every field.

**Test.** `test_gdal_fails_if_a_request_for_its_fields_never_arrives` and `test_gdal_keeps_late_fields_though_its_schema_was_lost_on_the_way_back`.

**Cost.** A read that changes nodes after its sample's note was lost now fails, also where its values would have been right. It gives out the sample's made-up values before the error, so `-limit` can end it too early for that.

**Tried.** A sample that is lost on its way back stays open (`test_gdal_has_its_fields_or_fails_after_its_sample_was_lost_on_the_way_back`). No later request depends on it.
