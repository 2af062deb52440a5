# A batch was reverted only where there was history

**Found** by an independent tester (a model) of long edits, history and the feed.

**Seen.** After `undoSeconds`, the revert of a batch that had moved features between two collections undid only the half with history. The features were then in neither.

**Cause.** A batch's collections were taken from the stamps that were left. Those of the other collection had been cleaned away, so nothing showed that it had been written.

**Fix.** They come from the batch's notes too, which last as long as any history. The notes also give its first commit, and a timestamp that is not before that gets 422: a name that was used again took the earlier run with it. Reverting only the commits after the timestamp was rejected, since a client without a session token can commit beneath it, and would get a part without a word.

**Test.** `tests/history/test_batches.py`.

**Cost.** A batch cannot be reverted until an upgrade has ended, since an older leader tells only a part.
