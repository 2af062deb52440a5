# The QGIS panel took 1 for true

**Found by** an independent tester (a model).

**How it showed.** The list of changes showed `lanes` as 1. A co-editor wrote true, and *Land* went on without asking the user to look again.

**Cause.** Listings were compared with Python's `==`.

**Fix.** Findings are equal only if their values are also spelt alike.

**Cost.** None measured.

**Test.** `test_a_landing_stops_when_a_one_has_become_true`, in `tests/qgis_plugin`.
