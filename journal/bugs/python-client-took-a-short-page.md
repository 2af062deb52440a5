# The Python client took a part of a binary page for the whole

**Found** by an independent tester (a model), as a lead.

**Seen.** A page that was cut between two rows gave fewer features, with the receipt of them all. That takes a proxy which hides the cut from HTTP.

**Cause.** The page's count of rows was read and ignored, and slices past the end are silently short.

**Fix.** A page whose rows differ from its count, or end early, raises `Unavailable`. A sync's reply is checked against `rowBytes`, and raises `ValueError` as broken JSON does, since its edits may have landed.

**Tests.** `test_a_page_that_is_cut_anywhere_is_refused`, `test_a_search_fails_if_a_page_lacks_a_row`, `test_a_syncs_reply_that_lacks_its_rows_is_refused`.

**Cost.** One comparison for each row. The page is not asked for again.
