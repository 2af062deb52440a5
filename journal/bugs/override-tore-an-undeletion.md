# An override tore an undeleted collection, whose original was then purged

**Found by** an independent tester (a model), of power and disks.

**How it showed.** An undeletion went on across an override and answered 201 with thousands of features missing. An override after one lost features that the survivor had whole.

**Cause.** The copy is made of new log entries, which a survivor may lack. The copier kept its cursors, and the finish purged the original.

**Fix.** An override ends every try, and an undeletion starts again under a new number. The original [outlives the arrival](../arrivals.md), and can be undeleted again after an override. `varde status` then names the copy.

**Tests.** `NarrowOverride.*` in the simulator, and `Arrivals.*` in the catalogue, and `test_status_names_an_undeletion_that_an_override_may_have_torn`.

**Cost.** An undeleted collection takes twice its room for a day, unless the original is purged.
