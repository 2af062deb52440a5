# A repeat got its first result, not 410, at a node that had not heard of the successor

- **Found by** `test_a_committed_write_is_not_told_that_it_does_not_fit_two_successors`, which failed now and then. The test was made to wait and the promise was weakened. Both are as they were again.
- **It showed** as 200 with ids of the deleted collection, where other nodes answered 410.
- **Cause.** A try that found its own commit's record did not ask whether its collections still existed.
- **Fix.** It asks the record's shard, whose fence has every acknowledged deletion. That needs no catalogue unless one has been deleted.
- **Test.** `test_a_node_that_has_not_heard_of_a_successor_refuses_the_repeat_too`.
- **Cost.** The repeat of a committed write takes one more read, at a shard that it needed anyway.
