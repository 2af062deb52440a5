# A catalogue's leader without the folder stopped the archive

**Found by** an independent tester (a model), in the part on the archive.

**How it showed.** With the share unmounted on that one node of three, nothing was archived.

**Cause.** Others wrote its parts, but only it wrote indexes and copies of the catalogue.

**Fix.** A leader that does not find the archive appoints a deputy that does, for six seconds at a time. Two archivers were already safe, since the catalogue's record decides. A deputy checks that no collection changed while it chose a link's end.

**Considered.** Handing over the catalogue would move all its chores, and its three replicas may all lack the folder. Appointing after mere silence would make archivers take turns on a slow line, each starting the link again.

**Test.** `test_others_write_for_a_leader_without_the_folder`.

**Cost.** A new message, in format 5. A mount that hangs, and a bucket that only the leader cannot reach, still hold the archive up, and `status` says so.
