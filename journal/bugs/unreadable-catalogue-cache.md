# An unreadable copy of the catalogue counted as none

**Found by** a design review (a model), by reading.

**How it showed.** A node whose `catalog.view` could not be opened or read started without it. A lone voter then forgot which nodes to ask before serving.

**Cause.** `ViewFile::load` gave one error for absence, damage and a failed read, and its caller ignored it.

**Fix.** Only a file that is absent or fails its checksums counts as lost. Any other error stops the start, before anything is written.

**Test.** `test_a_node_that_cannot_read_its_copy_of_the_catalogue_does_not_start` in `tests/failures/test_recovery.py`.

**Cost.** A node with a lasting read error in that file stays down until the operator deletes the file.
