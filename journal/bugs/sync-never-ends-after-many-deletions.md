# A sync never ended after very many deletions

- **Found by** an independent tester (a model), who checked offline sync.
- **It showed** when 120,000 of 150,000 features had gone.
- **Cause.** No sketch could name them, and a whole download of several pages dropped nothing.
- **Fix.** It drops whatever did not come.
- **Test.** `test_a_download_of_many_pages_drops_what_no_sketch_could_name`.
- **Cost.** None.
