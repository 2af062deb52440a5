# A damaged only replica kept its thread's log from being truncated

- **Found by** the list of known bugs.
- **How it showed.** The log grew with the other shards' writes for as long as one shard's files could not be read.
- **Cause.** Its entries since its checkpoint are nowhere else, and it can make no checkpoint.
- **Fix.** They are read back from the log and appended again, once the log has passed its limit by one and a half times what was last copied.
- **Test.** `FailedReads.OfAnOnlyReplicaLetTheLogBeTruncated`, which then mends the disk, with and without a restart.
- **Cost.** Those entries are in memory for a moment each time, as at a restart.
- **Left.** A child of a split that is damaged before its first checkpoint still holds the log, since only its parent's entries can make it.
