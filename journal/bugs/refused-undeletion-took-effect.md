# A refused undeletion took effect later

**Found by** independent testers (models), of history and of teams.

**How it showed.** An undeletion got 409 because its name was taken. When that collection was deleted, the old one appeared by itself. A repeat with the same `Idempotency-Key` got 201.

**Cause.** The try only waited while its name was taken, and the route recorded no retry key. Nor did that of a purge.

**Fix.** The command that takes the name ends the try. Both routes record their keys. An undeletion's record is made with its beginning, and the command that ends or finishes the try writes the outcome into it.

**Tests.** `tests/api/test_undelete_tries.py`, `Arrivals.ATryEndsWhenItsNameIsTakenAndItsKeysAreTold`, and `NarrowArrival.ARefusedUndeletionDoesNotWaitForItsName`, with the rule `refused-try-ends`.

**Cost.** None measured.
