# A search by name never ended under a few large areas

- **Found by** an independent tester (a model) of searches.
- **It showed** as 503 after 8 s, among 5,006 features.
- **Cause.** Each short stretch of keys met the same wide features. The guard against that counted a sampled row as 16 only if it did not match, so it never fired when the first row matched.
- **Fix.** A sample counts alike in both cases.
- **Test.** `test_a_search_by_name_ends_under_a_few_large_areas`.
- **Cost.** None known.
