# Reverting an expired commit opened a revert of another

- **Found by:** the developers; it was a known issue of 0.2.0.
- **How it showed:** Two commits shared a timestamp, and only one was in a collection with history. Once the other had expired, a revert of it got 201, with the wrong commit.
- **Cause:** Nothing is left of an expired commit, so the survivor looked as if it had been alone. Commits that go into the past often take the same nanosecond.
- **Fix:** From format 3, a timestamp's last ten bits name the commit's first collection, and say whether it is a workspace. Every vote rounds its window up to such a time.
  Two commits with one timestamp then have a collection in common, so while one can be reverted the other has left a trace, and the answer is 409.
- **Test:** `test_reverting_an_expired_commit_does_not_revert_another`.
- **Cost:** A timestamp is up to a microsecond later, a part has a few more bytes, and a commit cannot go into a gap in the past that is narrower than that.
- **Rejected:** A note for every expired commit would have to stay as long as the longest history. Timestamps that are unique would need a host's id in them, and so steps of 65 µs.
  Asking for `pick` on every old revert would break the documented command.
- **Later:** An independent tester (a model), in the part edits, deleted the common collection, and the other's trace with it. A commit whose first collection has been deleted
  now gets the 409 too, and takes `pick`, although it was nearly always alone: `test_reverting_a_deleted_collections_commit_does_not_revert_another`.
  A hash of all its collections in the timestamp would have spared that step, but would let one pair of commits in 511 through.
- **Last:** That left commits from before format 3, and collections whose ids differ by a multiple of 511. `may_hide_another` now asks whether any collection that could have been the first of such a commit
  has lost its history of that time, or been deleted since. If so, the answer is the 409 with one commit to pick. The catalogue and backups note from when timestamps have residues, since one old timestamp in 512 looks as if it had.
  That note is in `Definitions`, the one fitting struct without fields of format 3, so that earlier data of this format stays readable.
  Tests: `LoneCommit.*`, `OlderLoneCommit.*` and `test_reverting_an_expired_commit_of_format_2_does_not_revert_another`.
  Cost: reverting a commit from before the upgrade nearly always takes `pick`. So may an old commit on a cluster that has made over 511 collections, and a workspace that took back every write to its oldest collection.
- **Left, by reading:** The expired commit is a workspace whose timestamp does not name a collection that it changed: it took back every write to its oldest, or was written before format 3 and landed after.
  It must also have had the very nanosecond of another commit, and have left `undoSeconds` or lost its collections. No test has produced that; `OpenLoneCommit.*` shows the first such timestamp.
  Asking for `pick` on every workspace once any collection has been deleted would end it, but would also break the documented command in plain use.
