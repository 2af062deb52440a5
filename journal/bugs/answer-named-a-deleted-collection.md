# A rebase's answer named the deleted collection at a node that had not heard of its successor

- **Found by** an independent tester (a model), in the part core.
- **It showed** as 409 for right answers, for up to 2 s after the collection was made anew through another node.
- **Cause.** The name was looked up in the cached catalogue, and a rebase meets no fence on its way.
- **Fix.** A rebase with answers by name refreshes the catalogue first.
- **Test.** `test_an_answer_names_the_successor_at_a_node_that_has_not_heard_of_it`.
- **Cost.** One round trip to the catalogue, which the rebase [waits for](failed-refreshes-ignored.md).
