# Running a copy made by hard links spoiled the original

- **Found by** the list of known bugs; an independent tester (a model), on disks, showed it on real processes.
- **How it showed.** The original's data files were cut short.
- **Cause.** A removed file was truncated in steps, and `create` emptied an existing one.
- **Fix.** Only a file without any name is truncated, and `create` unlinks first.
- **Test.** `test_a_copy_by_hard_links_leaves_the_original_whole`.
- **Cost.** One `unlink` for each new file.
