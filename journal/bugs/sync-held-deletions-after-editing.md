# Deletions waited after QGIS had stopped editing

- **Found by** an independent tester (a model) of the fixes to checkouts.
- **It showed** with two layers loaded: every sync said that changes were waiting.
- **Cause.** QGIS then stays in WAL mode, which was taken for editing.
- **Fix.** On Linux, WAL mode does not count if every process that locks the file is seen to have it open only for reading.
- **Test.** `test_all_comes_in_once_qgis_has_stopped_editing`.
- **Cost.** None beyond [the list of descriptors](sync-beneath-a-script.md).
- **Left.** QGIS often keeps a descriptor for writing, as after both layers are reloaded, and a probe then found the same descriptors and locks with and without editing (`test_a_deletion_comes_in_although_qgis_keeps_a_descriptor_for_writing`). Deleting the row regardless makes QGIS refuse the save of an edit to it, so the wait stays.
