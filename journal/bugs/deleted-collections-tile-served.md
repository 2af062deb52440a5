# A node served an overview tile of a deleted collection

- **Found by** an independent tester (a model): 16 of 496 requests after the deletion's 204 with no fault, and 38 of 60 at a node whose cut healed meanwhile. The tile had the property values that its rule names.
- **Cause.** The route looked the collection up in the node's copy of the catalogue, awaited the tile, and then had a shard confirm the copy. The copy could catch up during that wait. The shard then rightly confirmed it, and the tile of the earlier look-up went out.
- **Fix.** Confirming and looking up are one step, `confirmed_collection`, which returns the collection and no bare "yes". The route compares what it drew with that.
  Passing the look-up's revision to the shard would do too, but leaves a parameter that the next caller can fill with the present one.
- **Test.** `UnheardDeletion.IsHeededByEveryRead` goes through every `GET` under a collection in the table of routes, so a new route is tried unasked. Without the fix the tile fails in 4 of its 12 cases, and no other route does.

## The other checks

Every use of the definitions' revision was read for the same mistake. None has it.

| Check | Why it is sound |
| --- | --- |
| Descriptions, schemas and tilesets | They confirm first, and look up afterwards |
| Searches, counts, histories and canvasses | They name the collection's number, and the shard refuses a deleted one whatever the revision |
| A commit's fence | Each attempt takes the revision before it plans, and checks approval again. What it keeps from an earlier attempt has a revision of its own |
| Running a refused request again, a rebase's answers, a backup's pin | The revision is taken before the look-up |
| Confirming a deletion's fence | It names the revision that was sent to the shards |
