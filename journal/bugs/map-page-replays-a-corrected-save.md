# The map page stored a version that its user had corrected

Known since the page was made: after "Not confirmed", the next save first repeated the old write, even if that had never arrived.

For a feature that exists, the correction is now sent first, with the same `If-Match`. At most one of the two can apply. Only if it gets 412 is the
old write repeated, and by then that can only report its result. A change that is taken back sends an empty patch, to shut out a late arrival.
Tests: `test_a_correction_does_not_send_what_it_corrects` and `test_a_change_that_is_taken_back_cannot_arrive_late`.

An insert names no version, and searching for it proves nothing, since it may be on its way. So it is repeated with `Varde-Withdraw`, which gives its result if it has one, and
otherwise records a refusal under its key. Tests: `test_a_corrected_drawing_is_never_stored_uncorrected` and `test_a_withdrawn_write_gives_its_result_or_never_applies`.
The cost is one new header. A node of 0.2.0 ignores it, and stores the first form for a moment as before.
