# A restore accepted a cluster that was not ready, and refused a sound backup

**Found by** an independent tester (a model), in the part on the operator's tools.

**How it showed.** A pin or workspace that the empty target already had showed half a transaction afterwards. A founder that was still forming acknowledged a restore from one disk.
And once any node's clock had been two years fast for two seconds, every later backup verified and none restored.

**Cause.** A pin counts as proof that its versions are kept, but a backup has only those of its own pins. The routes of a restore were exempt from the wait for a second node.
The manifest's lead counted only the leaps of restores, so the backup seemed to come from the future.

**Fix.** A restore refuses a target with pins or workspaces, and says what to do. It waits for a forming cluster. A backup records its whole lead, and one of 0.2.0 is dated by the eras that it lists.

**Cost.** None.

**Tests.** The last two of `tests/backup/test_restore_chains.py`, and `Backup.IsRestoredAlthoughAClockWasOnceYearsAhead`.
