# One key got 422 at one node and 404 at another

- **Found by** an independent tester (a model), in the part record.
- **It showed** just after a collection was made anew, for a keyed transaction that did not fit the successor and then named a missing collection. Nothing was written.
- **Cause.** A node with the old collection read on to the missing one, and the catalogue recorded its 404 on the sole condition that this name was still free. Other nodes recorded a 422 in a shard.
- **Fix.** The catalogue records that 404 only if no definition has changed since the request was read. So whoever knows the successor knows the 404, or there is none.
  A 404 that reached only a shard was never told, and gives way to the 422. The condition is a new command, since older logs must replay as they ran.
- **Tests.** `test_a_write_that_does_not_fit_a_successor_has_one_refusal_at_every_node` and `KeyRace.AWriteThatDoesNotFitASuccessorAndNamesAMissingCollectionHasOneRefusal`.
- **What failed.** Reading the request again whenever the node had heard news passed the first test, but not the second, in which a try stalls before its record.
- **Cost.** A keyed write to a missing collection is read again if any collection changes meanwhile, and gets 504 if that goes on for its whole time.
- **Later.** Another tester got the 422 first, and a 404 once a successor fitted the write. A reading that ended at a name that had never existed did not look for the earlier refusal, and now does
  (`test_a_write_that_did_not_fit_keeps_its_refusal_when_it_also_names_a_missing_collection`).
