# A session lost its token before it was told of a restore

**Found by** independent testers (models), in operator and clients.

**Showed as** a map that went back without a 410, for a client that polled during the restore, listed the nodes first, or read at a node that had yet to hear of it.

**Cause.** Every reply carried a new token, but only reads of the map checked the old one, and only against the cached catalogue.

**Fix.** Replies echo another cluster's token while a restore may yet come, is under way, or has lost what that token saw, until a read has been given the 410.
A read checks again after its work, which has refreshed the catalogue. Clients take the token of a 410 even if it is the smaller.

**Tests.** `tests/failures/test_lost_sessions.py`.

**Cost.** None that a session of this cluster meets.
