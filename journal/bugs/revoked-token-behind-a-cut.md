# A revoked token went on writing behind one failed link

**Found by** an independent tester (a model), under stress. It was a known bug, but proved easier to meet.

**How it showed.** 15 s after a revocation, a node that was cut off from the catalogue's leader alone still committed writes with the token.

**Cause.** A host read other nodes' caches only until the catalogue had first answered it.

**Fix.** It does so whenever a heartbeat is overdue. `varde account revoke` and `add` then have the node pass the new edition to every host, and name the nodes that did not confirm.

**Tests.** `LostTouch.ARevocationGoesRoundACutLink`, and `test_a_revocation_names_the_nodes_that_have_not_heard` in `tests/operations/test_status.py`.

**Cost.** Two small requests a second from each host while the catalogue is down. A node that reaches nobody who knows still accepts the token, since shards must serve without the catalogue.

**Why that stays.** A shard's majority that reaches no replica of the catalogue sees the same messages whether the catalogue is down, or is cut off and has just revoked a token. In the first case it is promised to serve, for however long.
A lease on the accounts would end the second case only by breaking that promise. Refusing the revocation until every node has confirmed would keep the token good at all the other nodes too. So the command names the nodes that have not heard.
