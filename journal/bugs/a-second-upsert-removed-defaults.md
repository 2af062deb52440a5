# A second upsert removed the defaults that the first had filled in

- **Found by** an independent tester (a model).
- **It showed** when an unchanged file was imported again with `--upsert`: the defaults went, and `modified` was stamped.
- **Cause.** Only a new feature got defaults, and the second upsert replaced it whole.
- **Fix.** An upsert that lacks a field leaves its default where the feature has it.
- **What was rejected.** To fill in defaults at every upsert. That changes features which are older than the default, or in which it was cleared, and so an unchanged file would again change the map.
- **Tests.** `test_a_second_upsert_of_a_file_changes_nothing` and `test_an_upsert_leaves_a_default_and_brings_none_back`.
- **Cost.** An upsert cannot clear a field that has its default. An update can.
