# After a crash, QGIS was refused its own write for good

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** Each repeat of the save got 412, and split roads stayed without their other halves.
- **Cause:** The note of a layer's own version was a second commit, and could be lost.
- **Fix:** The write's result is noted before it is sent, and a repeat that changes nothing is not written. See [qgis-saves.md](../qgis-saves.md).
  A second tester showed that this failed for a result that the layer had saved before, whose first notes were still there. So the notes of equal results are numbered. The crash must hit a short step, so without the fix the test failed in 5 runs of 8.
- **Test:** `test_a_save_can_be_repeated_after_its_node_has_crashed`, `test_a_colleague_who_restores_an_own_value_is_not_overwritten`.
- **Cost:** Two small commits and a read more for each write.
- **What failed:** A colleague's change [still stops a save midway](qgis-refused-split-loses-a-half.md).
