# A revoked token went on writing behind one failed link

**Found by** an independent tester (a model), under stress. It was a known bug, but proved easier to meet.

**How it showed.** 15 s after a revocation, a node that was cut off from the catalogue's leader alone still committed writes with the token.

**Cause.** A host read other nodes' caches only until the catalogue had first answered it.

**Fix.** It does so whenever a heartbeat is overdue. `varde account revoke` and `add` then have the node pass the new edition to every host, and name the nodes that did not confirm.

**Tests.** `LostTouch.ARevocationGoesRoundACutLink`, and `test_a_revocation_names_the_nodes_that_have_not_heard` in `tests/test_status.py`.

**Cost.** Two small requests a second from each host while the catalogue is down. A node that reaches nobody who knows still accepts the token, since shards must serve without the catalogue.
