# Thousands of indexes kept a leader busy for minutes

- **Found by** an independent tester (a model), who strained the limits.
- **It showed** as a whole core in use, and inserts of 100 ms, after one point in each of 4,000 collections with 8 indexes.
- **Cause.** Finding the next index to build passed all the others, with a linear search for each.
- **Fix.** A run's indexes are sorted by collection, and one pass finds up to 256 to build.
- **Test.** `test_thousands_of_small_indexes_are_built`.
- **Cost.** None known. A look at whether any is behind still passes them all.
