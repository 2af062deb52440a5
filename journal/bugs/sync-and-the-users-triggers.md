# A user's triggers and unique indexes acted on a sync's own writes

- **Found by** an independent tester (a model), who checked files and desktop clients, and another, who checked field work.
- **It showed** as a trigger's stamp that replaced a colleague's value, and as a file that could not take two swapped keys.
- **Cause.** A sync wrote rows one at a time, as any program does, and took the result for the feature.
- **Fix.** Each of its transactions drops the user's triggers and unique indexes on its layers, and makes them again before it commits.
- **Test.** `test_the_users_trigger_fires_only_for_their_own_edits`, `test_the_users_unique_index_judges_only_the_result`.
- **Cost.** Such an index is rebuilt a few times in each sync. A trigger that keeps another table does not see colleagues' changes.
