# The map page misread the answers to its repeats

- **Found by** an independent tester (a model), who checked rights, and another, who used the map page.
- **It showed** after a lost reply: as "Not saved" and then a second copy while the collection was hidden, as "Not split" of a line that was, and as "Approved" of an approval that had ended.
- **Cause.** Only 401 and 403 were known to say nothing of an earlier try. A second split was a new request. The repeat of an approval gives the first result.
- **Fix.** `request()` keeps the doubt after any refusal with `WWW-Authenticate`, and after 401, 410 and 421. A split is an unsettled write like any other, and clicks are ignored while it is on its way. An approval is read back.
- **Test.** `test_a_save_stays_in_doubt_while_its_collection_is_hidden`, `test_a_repeated_split_says_that_it_is_split`, `test_a_repeated_approval_that_has_ended_is_not_called_one`.
- **Cost.** One read after an approval.
