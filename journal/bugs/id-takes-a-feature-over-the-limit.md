# A feature was stored beyond the size limit

**Found by** two independent testers (models), in stress and operator.

**Showed as** a `PUT` of nearly 16 MiB without an `id` that got 204, after which every backup failed.

**Cause.** The size was checked as the body was parsed. The client's id, and any conversion, came afterwards.

**Fix.** `apply` in `src/coordinator/commit/writes.cc`, through which every inserted or replaced feature passes, checks it as it will be stored, and answers 413.

**Test.** `test_an_id_cannot_take_a_feature_over_the_size_limit` in `tests/api/test_repeats.py`. **Cost:** none.
