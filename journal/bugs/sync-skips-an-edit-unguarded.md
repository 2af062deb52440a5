# A sync was confirmed without one of its edits

- **Found by** an independent tester (a model), who checked transactions and workspaces.
- **It showed** when a colleague changed a feature that already had the edit, before the commit or before the landing of its workspace.
- **Cause.** Such an edit writes nothing, and nothing else tied the commit to that feature.
- **Fix.** The node reads it by id, and the commit rests on the receipt. Over 1,000 such edits are listed instead, and the client takes them as its bases.
- **Test.** `test_a_sync_rests_on_the_edits_that_the_map_had_already`, `test_a_workspace_rests_on_the_edits_that_its_base_had_already`.
- **Cost.** One read for each, also in the repeat of a sync that has landed.
- **Not chosen.** Writing the feature unchanged would add a version, and cannot guard one that is absent.
