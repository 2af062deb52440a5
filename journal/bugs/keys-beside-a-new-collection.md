# A keyed write had two results if its collection was made anew just then

- **Found by** an independent tester (a model), in the part core. The last case was found while fixing the others.
- **It showed** as 404 or 412 for a write that had committed or still would, as 200 with an id that no feature had, and as 404 in place of a first 422.
- **Cause.** A record is named by the request as its collections read it, so a successor with other ids or another CRS gives a key a second place.

| Case | Fix | Test |
| --- | --- | --- |
| A 404 was recorded, and never told since the name had just been taken. It then hid the commit | A commit wins among the readings, then the present reading's refusal | `KeyRace.ARefusalThatWasNeverToldDoesNotHideTheCommit` |
| A withdrawal was recorded for a collection that had been deleted | A refusal's record has a premise on each collection, and so meets the fence | `KeyRace.AWithdrawalBesideADeletionIsFinal` |
| A node with an old catalogue trusted a refusal, or the record of the request as it was sent | It first asks the record's shard whether its collections still exist | `test_a_node_that_has_not_heard_of_a_successor_gives_the_first_result` |
| The refusal of a write that did not fit was not looked for while the name was free | It is | `test_a_write_that_did_not_fit_its_collection_does_not_reach_a_successor` |
| A try found the name free, and stalled while a successor took the write and was deleted. It then made its 404 final | The catalogue refuses that record if the name was deleted after the try began | `KeyRace.ATryThatFoundTheNameFreeDoesNotRefuseWhatASuccessorTook` |

- **Cost.** The repeat of a refused write takes one more read. A keyed refusal just after a change of a collection's definition needs the catalogue, as a commit does.
- **Later.** See [a stalled try's ids](stalled-try-gives-an-id-that-no-feature-has.md), [two refusals](one-key-two-refusals.md) and [a repeat's 410](repeat-at-a-node-with-an-old-catalogue.md).
