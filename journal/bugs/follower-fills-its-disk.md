# A follower filled its disk, and could then delete nothing

- **Found by** an independent tester (a model), on disks.
- **How it showed.** It kept 640 MB of dead files with no byte free, also after a restart.
- **Cause.** Every deletion waits for a record in the log, and no room was kept for one.
- **Fix.** Data files leave 32 MB, and entries 16 MB. A follower without room takes a snapshot that is at most half of what it holds.
- **Test.** `FullDisk.OfAFollowerKeepsRoomToDeleteTheReplica`.
- **Cost.** One `statvfs` for each write to a data file, and for each sync under 512 MB.
- **What failed, or is left.** A disk that something else has filled to the last byte still needs a little room from the operator.
