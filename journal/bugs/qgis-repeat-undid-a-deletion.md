# A repeated QGIS save brought back what a colleague had deleted

- **Found by:** an independent tester (a model) of GIS clients.
- **How it showed:** QGIS sent its new features again after a refusal, and one that had been stored and deleted was stored again.
- **Cause:** An absent feature was taken for one that was never stored.
- **Fix:** A layer notes each id that it has added, and those of them that it has deleted itself. A repeat of any other counts as done.
- **Test:** `test_a_repeated_save_does_not_bring_back_what_a_colleague_has_deleted`.
- **Cost:** One more note and one more look-up for each new feature.
