# After a restore of a backup from before format 3, a repeat can reach a successor (open)

- **Found by** an independent tester (a model). It is a rest of [restore-forgets-its-ancestors.md](restore-forgets-its-ancestors.md).
- **It shows** as a keyed write that applies again. It had committed, one of its collections was deleted before the backup, and that is made anew after the restore, or before it with other ids or another CRS.
- **Cause.** 0.2.0 names a record by one hash of the key, the user, and the writes with their collections' numbers, ids and converted coordinates. Its backups have the numbers of deleted collections, but not their names, kinds of ids or CRSs.
- **No exact fix is possible.** Take two clusters whose collection 5 was `wells` in one and `pumps` in the other. Each took the same feature under the same key, deleted the collection, and was backed up.
  The backups say the same. Restore either, make `wells`, and send the write to it. In the first it is a repeat, which must not apply. In the second it is a new request, which must.
- **Erring towards a refusal** was considered, and not built. The key cannot be read from a record, so every keyed write to a new collection would have to be hashed and looked up as each deleted number,
  with both kinds of ids, in each of thousands of CRSs, and in every combination for its collections. Trying only the successor's own kind would cover the likeliest case, at a hash and a read for each deleted number on every such write for a week.
  Refusing all keyed writes to new collections for that week would stop Varde's own clients.
- **Test.** `OpenRestore.OfAnOldBackupKeepsARepeatFromASuccessor`, an expected failure.
