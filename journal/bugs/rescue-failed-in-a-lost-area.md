# `varde admin rescue` failed in an area whose loss was accepted

**Found by** an independent tester (a model), on the fix for [later deletions](rescue-undid-later-deletions.md). It was a regression of that.

**Showed as** an error and no file at all, if a copy had a feature of an area that had gone on empty.

**Cause.** The history of such a feature answers 410, which the command took for a failure.

**Fix.** Nothing shows whether the feature was lost or deleted, so it goes to `NAME.doubtful.absent.geojsonl`.

**Test.** `tests/failures/test_rescue.py`, in which a proxy gives the 410.

**Cost.** The operator must decide about those features.
