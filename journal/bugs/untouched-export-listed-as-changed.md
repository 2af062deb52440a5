# An untouched export, imported with `--upsert`, was listed as changed

Found by an independent tester (a model), on files. A table gives back empty cells as nulls, keys in its columns' order, and 3 as 3.0,
and a workspace's list of changes compared bytes. It now asks the merge's own `same_feature`.

Test: `test_only_the_edits_of_an_export_are_listed_as_changes` in `tests/bulk/test_bulk_exports.py`.

Cost: the list parses the properties of each feature whose bytes differ. The commit still stores the new spelling.
