# While a name was free, a repeat was read only as its last collection would have

- **Found by** an independent tester (a model), in the part record. The hang was found while fixing it.
- **It showed** as 404, or 200 with an id that no feature had, for the repeat of a committed transaction, once one of its collections had been deleted, made anew with other ids or another CRS, and deleted again.
  With two collections made anew it got 422, which the same tester saw in the code. A second `Varde-Withdraw` of a write to a deleted collection had no answer after 60 s.
- **Cause.** A record is named by the request as its collections read it, and [earlier readings](refusals-that-were-not-final.md) were tried only for names in use, and before the first write that did not fit.
  The withdrawal's recorded 412 had the same code as "that collection has just been made", so the request began again without end.
- **Fix.** Free names have their earlier readings too, and the one that has a record answers. A reading that gets further adds the names that it meets. A recorded refusal ends the request at once.
- **Tests.** `test_a_write_keeps_its_result_when_a_successor_of_another_kind_is_deleted_too`, `test_a_committed_write_is_not_told_that_it_does_not_fit_two_successors` and `test_a_withdrawn_write_to_a_deleted_collection_is_answered_again`.
- **Cost.** A keyed write to a free name reads one record for each other kind of collection that has had it within `retrySeconds`.
