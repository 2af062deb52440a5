# The mending deleted features that only their homes had missed

- **Found by** an independent tester (a model), on overrides.
- **How it showed.** After an override, long lines were gone although whole copies had survived, and their homes lay in no area that had been given up. Their twins in a deleted collection, which is not mended, were all there.
- **Cause.** Read from the logs: a new disk had replayed a survivor's log up to a split, and that early state was the last copy of the homes' keys. The mending makes copies agree with their homes, and spared only those whose home was an accepted loss.
  Any survivor that lags has the same effect, which the test shows.
- **Fix.** A whole copy is put back at an empty home if its version is later than that shard's last commit. The home then cannot have deleted it.
- **Not chosen.** Asking the home's history for the id. Clean-up may have removed a deletion, and the feature would return.
- **Tests.** `TornPast.LeavesAFeatureThatOnlyItsHomeHasMissed`, and `RevivesNoFeatureWhoseDeletionOnlyItsCopiesHaveMissed` for the other side.
- **Cost.** A field of format 5.
- **Left.** If the home's shard commits before the pass begins, or a pass begins again halfway, that proof is gone and the copies are deleted as before.
  Deleted collections are not mended, since no shard serves their rows: `OpenTornPast.*`.
