# `varde admin rescue` skipped features that only their area had lost

**Found by** an independent tester (a model), on the command before its release.

**Showed as** exit 0 and no file, on five nodes, after an image with memory had outvoted the map's shard. Reads by id gave the confirmed version, and searches lacked it for good.

**Cause.** The command looked each feature up by id alone. That asks the feature's home, which was on other nodes and had kept the commit.

**Fix.** For a row away from its home, it also searches at a point of the feature within the copy's keys. If that lacks the version which the home has, the feature goes to `NAME.geojsonl`, and the import writes it to all its shards.
If it finds a version that was deleted or has moved away, that goes to `NAME.doubtful.stale.geojsonl`, and the command exits with 1. So it does if a search fails, after writing its files.

Going by versions alone missed the last commit in four runs of six, since a copy can only guess the time of a commit whose outcome it lacks. So equal contents count too.

**Test.** `tests/failures/test_rescue_of_torn_features.py`.

**Cost.** One more request for each such row, and up to three where they differ. A tester timed 10,000 scattered points at 23 s instead of 12.
Each search returns all that lies at that point, so 10,000 at one place had not ended after 100 s. What crowded places held is now [kept](rescue-believed-an-old-answer.md), and a place is searched again only if a feature there seems lost or stale: `test_a_crowded_place_is_not_searched_for_each_of_its_features`.

**Left.** Searches and reads by id disagree until the rescue (`tests/failures/test_open_torn_features.py`). Mending by itself, as after an override, was not tried.
A feature is not searched for if 2,000 steps of bisection find no point of it inside the copy's keys, as when it runs along their border. Nor is a deleted or moved one of which the copy has only a stub, or one in a workspace.
