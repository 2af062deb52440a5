# A node from an old image overwrote its archive

**Found by** an independent tester (a model), in the part on the archive. Another found it for a diverged founder beside its live cluster.

**How it showed.** A restore gave the old map at the timestamps of later commits, and the true links were then deleted.

**Cause.** The archiver went on from its record's old end with one long link, which bypassed the true ones.

**Fix.** After each link that the catalogue records, the archiver writes that time to the destination, and it reads it before the next. If the destination is ahead, it writes nothing and reports trouble. After an override or a new start it begins a new chain, beyond all that is there.

**Considered.** My first version began a new chain by itself. A diverged founder would then have written beside the live cluster. Names alone do not tell one forgotten link from a deposed archiver's.

**Cost.** One more read and write for each link. After such a boot, nothing is archived until an operator acts.

**Test.** `test_a_node_from_an_old_image_leaves_its_archive_alone`.
