# A wrong clock expired young moments of the archive

**Found by** an independent tester (a model), in the part on power and clocks.

**How it showed.** After the clock had been fast, or a base had been written under a slow one, all before the newest base was gone.

**Cause.** Expiry compared dates.

**Fix.** A base records the cluster's age, which is the sum of the catalogue's ticks. It must be old both by that and by its date, and have all its parts, before anything behind it goes.

**Cost.** Time in which the cluster is down does not count. Bases of 0.4.0 count from the upgrade, or from a later start.

**Test.** `test_a_wrong_clock_expires_nothing`.
