# The map page stored a version that its user had corrected

Known since the page was made: after "Not confirmed", the next save first repeated the old write, even if that had never arrived.

For a feature that exists, the correction is now sent first, with the same `If-Match`. At most one of the two can apply. Only if it gets 412 is the
old write repeated, and by then that can only report its result. A change that is taken back sends an empty patch, to shut out a late arrival.
Tests: `test_a_correction_does_not_send_what_it_corrects` and `test_a_change_that_is_taken_back_cannot_arrive_late`.

**Open for a new feature** (`tests/test_open_map_page.py`). An insert names no version, and its id and retry record come from its key and its body.
Searching for it first proves nothing, since it may be on its way, and the feature would then be stored twice. That needs a request that voids a retry
key, which the API does not have.
