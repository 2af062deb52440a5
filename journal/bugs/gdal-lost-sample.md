# GDAL went on after its sample had never arrived

**Found** in earlier testing, and listed as a fault of the client.

**Seen.** It exited with 0, without any field.

**Cause.** Its first page was taken for the sample.

**Fix.** In part. The link after [a sample](../gdal-sample.md) leads to 409, and only a GDAL that took it for a page follows that.

**Test.** `test_gdal_fails_if_a_request_for_its_fields_never_arrives`.

**Cost.** A read that changes nodes after its sample's note was lost now fails, also where its values would have been right.

**Left.** A read that stops within the page follows no link (`test_an_old_gdal_gets_no_features_after_a_proxy_has_refused_their_fields`, `test_gdal_with_a_limit_has_its_fields_or_fails_if_its_sample_never_arrives`).
No later request depends on a sample that is lost on its way back (`test_gdal_has_its_fields_or_fails_after_its_sample_was_lost_on_the_way_back`).
