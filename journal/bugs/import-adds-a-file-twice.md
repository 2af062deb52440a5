# A second import added every feature again

- **Found by:** the known bugs.
- **How it showed:** Twice the features, with exit 0, where the server makes the ids.
- **Cause:** Only `--resume` looked for an earlier import.
- **Fix:** Import looks for every feature, and stores nothing if it finds an equal one. It halves their places until one page holds all that lies among them. Asking the map also holds after seven days, for another account, and after a restore or a deletion, where a logbook would not.
- **Test:** `test_a_second_import_of_a_file_adds_nothing`, `test_one_feature_that_is_stored_already_is_found_anywhere_in_a_file`, in `tests/test_bulk_repeats.py`.
- **Cost:** Nothing for an empty collection. Among 2 million points in the same area, on one node of a shared machine, 1,000 new ones took 0.58 s in place of 0.05 s, and a million 10.8 s in place of 1.4 s. `import-check-was-slow-on-a-large-map.md` has later figures. It holds about 50 bytes for each feature. `--allow-duplicates` skips it.
- **What failed:** A sample of 64 features missed a small overlap. A pipe cannot be read twice, so only its first 16 MB are covered; checking later chunks as they come would stop an import midway. Two imports that overlap in time can both pass, since only a condition on every batch could order them (`tests/test_open_import.py`).
