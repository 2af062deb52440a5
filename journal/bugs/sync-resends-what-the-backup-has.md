# After a restore, a file sent edits again that the backup had

- **Found by** an independent tester (a model), who checked offline sync.
- **It showed** as a deleted feature that came back, after a sync had been cut off while it downloaded.
- **Cause.** `restoredTo` was no later than the file's snapshot, but the file's commits can be.
- **Fix.** It is now the time of the backup, and only `resume` goes back further. After several restores, `kept` names the later stretches that survive.
- **Test.** `test_a_cut_off_sync_does_not_repeat_what_the_backup_has`.
- **Cost.** One more member in that reply.
