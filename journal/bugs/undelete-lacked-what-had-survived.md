# After an override, an undelete lacked features whose copies had survived

- **Found by** an independent tester (a model), on overrides.
- **How it showed.** After `accept-loss`, live collections got their long lines back. A collection that was deleted at the time came back without some, and the command exited with 0.
- **Cause.** The mending passed over deleted collections, which take no commit, and an undeletion copies only homes.
- **Fix.** The pass reads them too. It puts a last whole copy back as the version that it is, by the request that a restore uses, so the undeletion finds it at its home.
- **Not chosen.** Looking for such copies during the undeletion. By then clean-up has removed the history that tells a missed feature from a deleted one.
- **Tests.** `TornPast.LeavesAFeatureOfADeletedCollectionThatOnlyItsHomeHasMissed`, and `RevivesNoSuchFeatureInADeletedCollection` for the other side.
- **Cost.** The pass also reads the present rows of deleted collections.
- **Left.** A pass before format 5 skips them, since an earlier release's leader refuses that request.
