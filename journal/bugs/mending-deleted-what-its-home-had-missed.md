# The mending deleted features that only their homes had missed

- **Found by** an independent tester (a model), on overrides.
- **How it showed.** After an override, long lines were gone although whole copies had survived, and their homes lay in no area that had been given up. Their twins in a deleted collection, which is not mended, were all there.
- **Cause.** Read from the logs: a new disk had replayed a survivor's log up to a split, and that early state was the last copy of the homes' keys. The mending makes copies agree with their homes, and spared only those whose home was an accepted loss.
  Any survivor that lags has the same effect, which the test shows.
- **Fix.** A whole copy is put back at an empty home if its version is later than that shard's last commit. The home then cannot have deleted it.
- **That proof did not last.** One commit in the home's shard before the pass ended it, and so did the pass's own, if it began again. The home's history is the better witness: if nothing has been cleaned up since the copy's version,
  and the home had no version then, it never had the feature. So a replica without a leader cleans up only as far as its last commit, which keeps nothing more, and one that awaits the mending not at all.
- **Not chosen.** Storing each shard's last commit at the override needs a new command. Refusing commits until the pass has begun does not survive its restart.
- **Tests.** `TornPast.LeavesAFeatureThatOnlyItsHomeHasMissed`, `OverrideAmongMany.LeavesAFeatureThatOnlyItsHomeHasMissedIfThatCommitsBeforeTheMending`, and `RevivesNoFeatureWhoseDeletionOnlyItsCopiesHaveMissed` for the other side.
- **Cost.** A field of format 5. A closed shard frees no old versions. The pass asks once more for each page with such a row.
- **Left.** By the code, both proofs are gone if the survivor also cleaned up past that version before the override, under an earlier release or while it followed a leader from further behind than versions are kept.
  They are also gone if the home lost the feature to an old disk, long before the override. And a deleted collection is mended only from format 5 on. `OpenLastCopies*` shows both.
