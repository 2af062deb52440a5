# A file synced with a restore of an unrelated map

Found by an independent tester (a model). A restored cluster took every foreign resume token for its source's. The client guessed by fetching some features older than the backup, and a file may have none.

A backup now names the cluster that began the map, restores carry that name on, and resume tokens have it. The guess is gone.
Cost: a backup by 0.3.0 has no such name, so files cannot follow its restore. They are refused, and keep their edits. Test: `test_a_file_follows_its_map_through_restores_and_no_other_map`.
