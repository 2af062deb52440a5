# A cut-off follower served a deleted collection

**Found by** an independent tester (a model), in the part replicas.

**How it showed.** 15 s after a deletion, a follower that was cut off answered next pages and searches at a snapshot.

**Cause.** A grant covers an old time for ever, but says nothing of deletions after it was given. For a search of the present, freshness or the session's token demands a newer one.

**Fix.** A search at a time that the client names goes to the leader. Letting grants expire was rejected, since it only shortens the window.

**Cost.** Followers no longer share the load of later pages and snapshots.

**Test.** `Unheard.AFollowerServesNoSnapshotOfADeletedCollection`.

**Tried.** A leader was made to need a ceiling above the present for such reads. That was dropped, as `Unheard.NorDoesADeposedLeader` passes without it. A leader does not confirm itself for an old snapshot.
