# The repeat of a keyed stop ended a later archive

**Found by** an independent tester (a model), in the part on the archive.

**How it showed.** The repeat got 200, and the cluster was no longer archived.

**Cause.** The archive's routes did not record their keys.

**Fix.** Both record them with their command, as other changes to the catalogue do.

**Cost.** None.

**Test.** `test_a_repeated_stop_leaves_a_later_archive_alone`.
