# A second import added every feature again

- **Found by:** the known bugs.
- **How it showed:** Twice the features, with exit 0, where the server makes the ids.
- **Cause:** Only `--resume` looked for an earlier import.
- **Fix:** Import looks for every feature, and stores nothing if it finds an equal one. It halves their places until one page holds all that lies among them. Asking the map also holds after seven days, for another account, and after a restore or a deletion, where a logbook would not.
- **Test:** `test_a_second_import_of_a_file_adds_nothing`, `test_one_feature_that_is_stored_already_is_found_anywhere_in_a_file`, in `tests/bulk/test_bulk_repeats.py`.
- **Cost:** Nothing for an empty collection. Among 2 million points in the same area, on one node of a shared machine, 1,000 new ones took 0.58 s in place of 0.05 s, and a million 10.8 s in place of 1.4 s. `import-check-was-slow-on-a-large-map.md` has later figures. It holds about 50 bytes for each feature. `--allow-duplicates` skips it.
- **What failed:** A sample of 64 features missed a small overlap. Checking a pipe's later chunks as they come would stop an import midway, so its rest is copied to a temporary file first
  (`test_a_stored_feature_late_in_a_pipe_is_not_added_again`). That costs the room, and nothing is stored until the pipe ends. An empty collection needs no copy.
- **Two imports at once** can both pass the check. `../import-ids-from-content.md` has replaced what follows. Each watched one feature, the first with a place. A workspace tracks a search there, so its commit clashes
  (`test_a_workspace_clashes_with_an_import_of_the_same_file`), at the price of a clash with any other change at that point. An import without a workspace counts that feature at its end, and fails
  if there are more than it has read (`test_an_import_that_another_overtakes_fails`). So of two imports of one file, one fails. Without a workspace the doubles stay (`tests/bulk/test_open_import.py`), and inputs that overlap only elsewhere are not noticed.
  A workspace whose `track` leaves out that collection or place watches nothing, as an independent tester (a model) found (`tests/bulk/test_open_import.py`). Sending the search's receipt would mend that; it was not tried.
  These ways to prevent doubles were weighed, and not built:

  | Option | Why not |
  | --- | --- |
  | The check's receipts as a condition of each batch | They cover boxes, so the import's own batches and any edit in the area break them. A resumed batch must also repeat its request exactly |
  | Retry keys from the content | They are per account, and a file whose features were deleted could not be imported for seven days, with exit 0 |
  | A lock in the logbook | It is per account too, and cannot tell a dead import from a slow one |
  | Ids from the content | They are client-chosen ids, which `--id-property` gives already, at the price of a second copy of each feature |
