# Clashes and waits of long edits that stay inexact

Each of these errs on the safe side: a needless clash, a vaguer list, or a wait. Those [at the end](#tried-in-code) were also tried in code.

| Case | Why it stays |
| --- | --- |
| A feature that moved in from where no history is kept is listed as `inserted` | A version does not say whether it had a predecessor, and the predecessor is gone. Nothing that is left tells the two cases apart. On a running node, one feature was made before a receipt and one after, at one place, and both were moved in. They were `updated` and `inserted` within the window. After it, their histories differed only in the ids' random tags. So "it has left its birthplace" would only move the error to the other |
| An old receipt of over 32 features names only suspects | The receipt is a sum of hashes, and the answer's history is gone. A feature that has left is in neither |
| Many fields are cleared and set back, under an old receipt | The sum is over stored bytes, whose hashes the data files hold. [Trying earlier orders](bugs/old-receipt-clashes-over-the-order-of-fields.md) covers one or two |
| A workspace from 0.2.0 gets one 410 for any older deleted collection | It has no list of its collections, and shards drop a deleted one's edits. The list would have to be made before each deletion |
| A hold ends early if its shard's nodes all restart, with clocks that have leapt | A node cannot tell that from having been down so long. To honour every logged hold anew would delay writers after each restart. Even one that was in force at the crash would return after any plain outage, which is far more common than such a leap |
| A commit with very many wide receipts loses to a busy map | Its receipts travel as outlines, so each change in them means comparing all the answers again. Only a hold closes that race, and it would stop every writer of those areas for the seconds that the comparing takes |
| A new keyed request to the catalogue waits for a shard of records | Only that shard knows that the key is new. A filter of the stored keys in the catalogue would grow as the records did, which is why they were moved out |
| A workspace searches, and then patches a feature that others change too | A dependency has no edition, so the review must try the search under both versions. Storing one needs a new form of its note, and a search that is repeated would have to keep each |
| A later page by distance gets 410 if far shards were silent at the first | Only a clock could say whether a change to it was acknowledged before the search began. To wait for those shards would fail first pages that need none of them |
| Steady changes to any collection put off a huge write within a workspace | Its staged rows name no collections, so the fence takes every change for theirs. They need a list, as a landing has, which is a new member of every such part. New titles of a landing's own collection, eight clients at once, did not put that off |
| Nodes that restart apart with slow clocks end a snapshot early | They can hear neither the catalogue nor a right clock, so nothing shows them the horizon. To refuse would stop a shard that has its majority |

## Tried in code

Each change made its expected failure pass, and was taken out again.

| Case | Built | What it broke |
| --- | --- | --- |
| A workspace searches and then patches | The review does not try searches under the last patch | A search that is repeated after the patch misses its clash: `test_a_search_that_is_repeated_after_a_patch_clashes_under_the_patched_version` |
| A workspace from 0.2.0 | It assumes that it wrote to no deleted collection | One that did is not told of its loss: `test_a_rebase_hides_no_deletion_from_an_older_workspace` |
| A hold and a restart | A leader that has just started honours a logged hold for 5 s more | After a plain outage of 20 s, a write waited 4 s for a hold that had long ended: `Hold.DoesNotReturnAfterAnOutageThatOutlastsIt`. Both cases show a node the same disk and wall clock |
| Very many wide receipts | After two setbacks, the commit holds its receipts' areas, as a long check of rules does | With a lease of 1 s it landed in 3.0 s, and other writers waited 1.2 s where they had waited 0.1 s. With 3 s, it was 2.1 s and 3.2 s. So one commit would stop every writer of the map |
| A new keyed request to the catalogue | A key whose shard is silent for 2 s counts as new | A repeated `DELETE`, first told 404, deleted a later collection: `StoredRequests.AnOldOneIsNotTakenForNewWhileItsShardIsDown` |
| Slow clocks in a restart apart | The horizon stays at a silent host's last time, for up to ten minutes | None of 141 other simulated tests of history, pins, clocks and overrides. But every dead node would stop all clean-up of old versions for that long, to spare a search its repeat after three faults at once |

Nothing was built to name the clashes of a large old receipt. Its 64 bits cannot name a feature that has left, so it would have to list them all. A receipt takes 1,332 characters with 32 features, and 96 with 33.
