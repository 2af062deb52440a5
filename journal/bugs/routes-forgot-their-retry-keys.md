# A new route could leave out its retry key

**Found by** independent testers (models), in the parts teams and archive.

**How it showed.** Routes that were added later ignored `Idempotency-Key`, as in [the archive's stop](repeated-stop-ended-a-later-archive.md). The OpenAPI document named the header for only some of those that heed it.

**Cause.** Three lists of handlers, apart from the table of routes, said where a key is recorded, and the OpenAPI document had a fourth. A route on none was simply run again.

**Fix.** Every row of the table has a `Route::Retry`. It stands before the summary, so a row without it does not compile, and a node does not start if a change claims to be a read. The lists are gone.

**Test.** `tests/access/test_every_key.py` takes the routes from the OpenAPI document. For each it repeats a keyed request after later work, and then shows that a new key does have an effect. It found no further route that was wrong.

**Cost.** None.
