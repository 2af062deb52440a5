# A sync was confirmed without one of its edits

- **Found by** an independent tester (a model), who checked transactions and workspaces.
- **It showed** when a colleague changed a feature that already had the edit, before the commit or before the landing of its workspace.
- **Cause.** Such an edit writes nothing, and nothing else tied the commit to that feature.
- **Fix.** The transaction names those features with the versions that the merge found. The coordinator checks them in batches at one time, and makes each a premise of the commit, or a read of the workspace.
- **Test.** `test_a_sync_rests_on_the_edits_that_the_map_had_already`, `test_a_workspace_rests_on_the_edits_that_its_base_had_already`, `test_very_many_edits_that_the_map_has_already_are_no_clashes`.
- **Cost.** A second batched look-up of those features, as for the ones that are written.
- **What failed.** The first fix got a receipt for each by a search of its own, and listed them as clashes if there were over 1,000, for the client to answer. A tester of it showed that 950 searches never end in time with 10 ms between nodes, and that a client of 0.4.0 shows the list as false clashes.
- **Not chosen.** Writing the feature unchanged would add a version, and cannot guard one that is absent.
