# A stalled try got an id that no feature had

- **Found by** independent testers (models), in the parts core and record. It is a rest of [keys-beside-a-new-collection.md](keys-beside-a-new-collection.md). The second case was found while fixing it.
- **It showed** when a keyed transaction had a converted geometry, and named a deleted collection. Its first try stalled, the collection was made
  with another kind of ids or CRS, and a second try committed. Both got 200 and the same commit, but other ids. The write applied once.
  With no stall, a node with other PROJ grids did the same once a successor of another kind had come and gone.
- **Cause.** The record of the request as it was sent is the same for every reading of it, but the ids follow from the reading. A try trusted its own.
- **Fix.** A try that names a missing collection and finds a commit refreshes the catalogue, and is run again if the definitions have changed. Among earlier readings,
  that record counts for the one that the collections of its time would have made, which the tombstones tell.
- **Tests.** `KeyRace.ATryThatFoundTheNameFreeGivesTheIdsOfTheCommit` and `test_nodes_with_other_grids_name_the_same_new_ids`.
- **Cost.** Such a repeat asks the catalogue a second time, and gets 504 if that fails. Each earlier reading with a converted geometry takes one more read.
