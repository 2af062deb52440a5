# A copy of a checkout sent an undone edit again

- **Found by** a developer, who listed it as a limit.
- **It showed** when a colleague set a value back between the syncs of two copies.
- **Cause.** Each copy drew its own retry key.
- **Fix.** The key follows from the file's last sync, its last saves, a counter and the edits. An exact copy thus makes a repeat.
- **Test.** `test_the_edits_that_two_copies_share_stay_undone`, and `test_the_same_edit_in_another_copy_is_its_own` against too much.
- **Cost.** A copy may get the other's refusal once.
- **Copies that have been edited further** have other keys. A trigger now makes a random tag at the first edit after a sync, so just the copies that share an edit share it.
  Under that tag the cluster keeps a hash of each field that a landed batch named. A later batch that would write such a field of a feature that has gone on lists it as a clash (`tests/offline/test_sync_copies.py`).
  That costs each sync with edits one more small commit, kept for `retrySeconds`, and one read if any of its features has changed or is new. Neither was timed. After a batch of over 20,000 fields, every such edit of another copy clashes.
- **Rejected.** History reaches five minutes by default. Taking every new version with the old values for an undo would make all edits clash after an `import --upsert`.
  The tag alone, without the hashes, would make every addition of the second copy clash.
- **Left.** Syncs over `retrySeconds` apart, what only the 33rd copy or a later one has sent, and a first copy that lands through a workspace (`test_a_shared_edit_that_landed_through_a_workspace_stays_undone`). The record follows the commit, so a node that dies
  between the two leaves none until the first copy repeats its sync.
- **Availability.** A sync with an addition, or an edit of a feature that has changed, reads the record of its tag. Every sync has always needed one random shard off the map, for its retry key. Where there are several, it may now need a second, and waits or fails with its edits kept while that is down.
  To go on without the record would take an unknown for "no copy has sent this". To put the retry key beside the tag would hide an earlier try through a node of 0.4.0, and so double its edits.
  `test_an_addition_is_synced_without_the_shard_that_knows_of_copies` shows it as an expected failure.
