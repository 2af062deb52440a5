# A purge during a backup emptied the collection's history in it

**Found by** an independent tester (a model), in the part on the archive.

**How it showed.** The backup verified, and the restored cluster answered searches of the past with features missing.

**Cause.** The purge erased the collection's horizon, by which shards choose the versions of a backup.

**Fix.** From format 5, a deleted collection stays shelved while a backup or a base has a pin from before the deletion.

**Cost.** None: its rows already stayed until the backup ended.

**Test.** `test_a_backup_keeps_the_history_of_a_collection_that_is_purged_meanwhile`.
