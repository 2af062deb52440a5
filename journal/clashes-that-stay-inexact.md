# Clashes and waits of long edits that stay inexact

Each of these errs on the safe side: a needless clash, a vaguer list, or a wait. They were read through, and none was tried in code.

| Case | Why it stays |
| --- | --- |
| A feature that moved in from where no history is kept is listed as `inserted` | A version does not say whether it had a predecessor, and the predecessor is gone. Nothing that is left tells the two cases apart |
| An old receipt of over 32 features names only suspects | The receipt is a sum of hashes, and the answer's history is gone. A feature that has left is in neither |
| A field is cleared and set back, under an old receipt | The sum is over stored bytes, whose hashes the data files hold. A hash without the order of fields needs new files and a second kind of receipt |
| A workspace from 0.2.0 gets one 410 for any older deleted collection | It has no list of its collections, and shards drop a deleted one's edits. The list would have to be made before each deletion |
| A hold ends early if its shard's nodes all restart, with clocks that have leapt | A node cannot tell that from having been down so long. To honour every logged hold anew would delay writers after each restart |
| A commit with very many wide receipts loses to a busy map | Its receipts travel as outlines, so each change in them means comparing all the answers again. Only a hold closes that race, and it would stop every writer of those areas for the seconds that the comparing takes |
| A new keyed request to the catalogue waits for a shard of records | Only that shard knows that the key is new. A filter of the stored keys in the catalogue would grow as the records did, which is why they were moved out |
| A slow read by id outside a workspace's box gets 503 for 410 | The shard's error does not say which time was gone. It takes a read of half the recent window, so a window of seconds |
