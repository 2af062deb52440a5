# A restarted node dialled the addresses of its first start

**Found by** an independent tester (a model), on disks.

**How it showed.** After nodes had changed address one at a time, a node that restarted never rejoined, and after a power cut the cluster did not return.

**Cause.** The seeds in a node's identity were applied over its cached catalogue, and no seed's address was ever learned from another node.

**Fix.** The cache overrides the seeds, and so does hearsay once there is a cache. The catalogue's leader calls every silent host, so a node that was away during all the changes is found too.

**Test.** `test_a_node_rejoins_after_the_others_have_changed_address` in `tests/failures/test_recovery.py`.

**Cost.** The leader dials each dead host twice a second. The cache reaches the disk up to half a second late, so changes must still be seconds apart.

**With a large catalogue**, as an independent tester (a model) found, the last node to move was still stranded: after each save the cache rests 20 µs a byte, which was 22 s. A changed address, a removal or a revoked
certificate now ends that rest. `ViewFile.ALargeCatalogueIsSavedAtOnceWhenANodeMovesOrLeaves` shows it. It costs one more save for each such change.
