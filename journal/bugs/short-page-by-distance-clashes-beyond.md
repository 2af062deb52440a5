# The receipt of a short page by distance clashed with features beyond its last

**Found by** `test_promises_hold_when_a_machine_is_destroyed`, as a needless refusal. The fix that lets pages end early had caused it.

**How it showed.** A page had one feature, at 799 m. Its receipt was refused for a feature that arrived about twice as far away.

**Cause.** The page ran short of time. Its receipt covered all that it had looked at, up to its cursor, where the promise is the circle out to its last feature.

**Fix.** The receipt ends at the last feature of this page or of an earlier one, which the cursor carries.

**Cost.** A cursor's field, from format 3. Until then, the receipt of an empty page may cover too much, which is safe.

**Test.** `LongReads.TheReceiptOfAShortPageByDistanceEndsAtTheLastFeature`.
