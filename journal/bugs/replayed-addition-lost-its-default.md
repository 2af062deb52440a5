# A replayed addition lost its default

- **Found by:** an independent tester (a model) of restores.
- **How it showed:** It had got the default of a field for which the file had no column, and came back with null.
- **Cause:** The empty cells were counted from the file's present columns.
- **Fix:** The file notes its columns at each commit with additions, and a replay uses those. Commits made by earlier releases have no such note.
- **Test:** `test_an_addition_gets_again_the_default_of_a_column_that_it_lacked`.
- **Cost:** One row in the file for each such commit, for 90 days.
