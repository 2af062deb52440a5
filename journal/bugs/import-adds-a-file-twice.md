# A second import added every feature again

- **Found by:** the known bugs.
- **How it showed:** Twice the features, with exit 0, where the server makes the ids.
- **Cause:** Only `--resume` looked for an earlier import.
- **Fix:** Import searches for 64 features of its first chunk, and stores nothing if it finds an equal one. Asking the map also holds after seven days, for another account, and after a restore or a deletion, where a logbook would not.
- **Test:** `test_a_second_import_of_a_file_adds_nothing`.
- **Cost:** Up to 64 searches, and `--allow-duplicates` for those who mean it.
- **What failed:** It is a sample: a file that only overlaps the collection a little, or two imports at the same moment, can pass.
