# Clients took a refusal of a repeat for the fate of the first try

- **Found by** an independent tester (a model), who checked files and desktop clients, and another, who checked rights.
- **It showed** as a well that was stored twice after `retry()` had raised `HistoryGone`, and as a sync that landed twice after a short loss of rights.
- **Cause.** The Python and C++ clients let a 410 end a doubt, although it may stand in for the result of a try that landed. A sync did not know of its transport's own repeats, and its 404 for a hidden collection had no challenge.
- **Fix.** No 410 ends a doubt. A sync keeps its batch after any unanswered try, until it gets 200 or a final refusal. The 404 has `WWW-Authenticate`.
- **Test.** `test_a_410_does_not_end_a_doubt`, `test_a_410_does_not_end_a_commands_doubt`, `test_a_batch_outlasts_a_loss_of_rights_between_its_tries`.
- **Cost.** A request whose lost reply was itself a 410 is reported as unknown.
