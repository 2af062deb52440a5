# A backup went on across an override, and had part of a commit

**Found by** an independent tester (a model), in the part on the operator's tools.

**How it showed.** Two disks were lost and overruled while a backup ran. It was called sound, and had only some writes of a commit from before it began.

**Cause.** Its pins outlived the override, which changes the past.

**Fix.** A shard's override releases the pins of running backups, and the command renews its pins once more before it writes the index.

**Cost.** Such a backup must be run again.

**Test.** `test_an_override_ends_a_running_backup`.
