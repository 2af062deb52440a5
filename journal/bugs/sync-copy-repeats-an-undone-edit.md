# A copy of a checkout sent an undone edit again

- **Found by** a developer, who listed it as a limit.
- **It showed** when a colleague set a value back between the syncs of two copies.
- **Cause.** Each copy drew its own retry key.
- **Fix.** The key follows from the file's last sync, its last saves, a counter and the edits. An exact copy thus makes a repeat.
- **Test.** `test_the_edits_that_two_copies_share_stay_undone`, and `test_the_same_edit_in_another_copy_is_its_own` against too much.
- **Cost.** A copy may get the other's refusal once.
- **Left.** Copies that have been edited further, or sync over `retrySeconds` apart. That needs a record of each edit in the cluster. History reaches five minutes by default, and taking every new version with the old values for an undo would make all edits clash after an `import --upsert`.
