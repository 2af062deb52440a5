# A cancelled Discard still deleted the workspace

**Found by** an independent tester (a model), in the part on the QGIS plugin.

**How it showed.** The dialog said "It was cancelled". The node came back, and the workspace was deleted.

**Cause.** Cancel ended only the waiting. The request was sent again for 30 s.

**Fix.** Each try of a request first looks whether its wait has been cancelled. The panel's changes say that a try which is on its way may still take effect.

**Cost.** None.

**Test.** `test_a_cancelled_discard_is_not_sent_again`, in `tests/qgis_plugin`.
