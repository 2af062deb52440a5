# `archive start` after `stop` went back to seven days

**Found by** an independent tester (a model), in the part on power and clocks.

**How it showed.** The older moments of a 90-day archive were deleted.

**Cause.** Only the catalogue had the terms, and dropped them at the stop.

**Fix.** The destination has them too, and a start takes from there what it is not given. Where 0.4.0 left links and no terms, it demands `--keep`.

**Cost.** That one refusal.

**Test.** `test_a_start_after_a_stop_has_the_earlier_terms`, `test_a_stopped_archive_is_not_given_a_retention_unasked`.
