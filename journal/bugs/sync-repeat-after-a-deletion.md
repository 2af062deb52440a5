# The repeat of a sync ignored its key once a collection or workspace had gone

- **Found by** an independent tester (a model), who checked transactions and workspaces.
- **It showed** as 404 for a sync that had landed, and as a refused sync that landed in a successor.
- **Cause.** Names were looked up before the retry record, and that refusal was not recorded.
- **Fix.** The refusal is committed under the key, which gives any earlier result instead.
- **Test.** `test_a_repeat_gets_its_first_result_after_a_collection_or_workspace_has_gone`, `test_a_refused_sync_never_lands_in_a_successor`.
- **Cost.** One small commit for such a refusal.
