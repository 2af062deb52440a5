# A check of rules was taken up again after 40 s, not 30

**Found by** an independent tester (a model), in the part hosts.

**Cause.** The catalogue's leader waited for the checker's lease of 12 s to expire. Leases begin and end at the catalogue's ticks, which are 10 s apart.

**Fix.** The leader times the last renewal itself, and takes over within 20 s of it.

**Test.** `OrphanedCheck.*`, which also shows that a live checker is left alone.

**Cost.** None.
