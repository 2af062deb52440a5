# After an override, the copies of a feature disagreed for good

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** Two of three disks were lost while clients moved features. After `trust-disk`, a search listed 12 ids twice and lacked 18. Deleting every feature left 21 that searches found.
- **Cause.** Each shard goes on from its own point in the survivor's log, so a feature's home and its copies keep different versions. A write removes only the copies that the home's version implies.
- **Fix.** A replica keeps the name of an override until the catalogue has it, and its leader reports it. The catalogue's leader then compares every copy with its home and every home with its copies, and
  writes again what differs, by ordinary commits (`src/coordinator/backup/mender.h`). It does the same for the rows of open workspaces, and widens the extent of a record that is older than its rows. Until the catalogue has
  recorded the end, `GET /cluster` has `mending` and `varde status` exits with 2.
- **Choices.**
  - The home wins, since reads by id, writes and backups already go by it. The newest copy would save more, but a missed insertion looks like a deletion once history is gone.
    Only where the home's area went on empty does a whole copy win, since it may be the last.
  - The home is written again too. A copy with another version than its home would give searches an ETag that no write accepts.
  - Comparisons are at one exact time, or a concurrent write would look like a tear, and a harmless override would change ETags.
  - The names are in `LongHistory`, since `CatalogView` already had fields of format 3 on disks, and could take no more.
  - Going back to a time that all shards have would drop commits from shards that lost nothing, and need history that may be gone.
- **Cannot be fixed.** The lost part of a commit is on no disk. So a commit can stay in some of its features, against a rule, and its retry record may or may not be there.
- **Gaps that were closed later,** each known from the code and then shown by a test.
  - Before format 3 a shard forgot an override at once, so no pass came unless the catalogue's own group had it too. Shards now keep the name, and report it when the upgrade ends.
  - A huge commit removed old copies only where the home's version had them, so a shard with a stray copy got a second live version, which the pass could not end. Folding now removes any
    copy away from its home first, in the map and in a workspace. That costs one look-up by id for each such row, as an ordinary commit pays; it was not measured.
  - A shard that knows of an override no longer merges while the catalogue has yet to hear of it.
- **Not covered.**
  - Reads of the time before the pass: history is never rewritten.
  - An override of a node that runs 0.2.0, unless an upgraded node comes to lead one of its shards before it restarts. Likewise if all those replicas move before the upgrade ends.
  - Two shards that lost nothing can merge until the catalogue has heard. They disagree only about a feature that was torn and has been written since. Nobody can write it any more, since its home is closed: `NoClientWritesATornFeatureBeforeTheMending`.
  - A workspace that has landed in some shards and is open again (`OpenOverride.DoesNotReopenAWorkspaceThatIsInTheMap`). Finishing its commit is not sound: the survivor may have missed some of its
    writes too, and its checks were for a map that has changed since. Discarding it would destroy the only copy of the part that has not landed. So that is left to its owner. This is an argument, not an attempt.
- **Tests.** `TornCommits` in `testing/sim/tests/recovery_test.cc`: the map, a workspace, lost areas, and crashes and writes during the pass. With the pass's commits switched off, the 30 runs of the three
  without lost areas all failed. `TornInAnUpgrade`, `ShardsDoNotMergeUntilTheyHaveBeenCompared`, `AnOverrideThatLostNothingWritesNothing`, and `tests/failures/test_overrides.py` on real processes. A build that ran the pass without end, with no override,
  found nothing to mend in 3,921 passes over 150 seeds with faults.
- **Cost.** After any override, also one that lost nothing: a read of every row, during which shards do not merge, and which starts again if the catalogue's leader changes. Its speed on a large map was not measured.
  Otherwise one look at the cached catalogue a second on each host.
- **Measured** by an independent tester (a model): a pass over 450,000 features with client ids, in 916 shards, took 50 s on a busy machine. At that rate the brief's map would take hours.
