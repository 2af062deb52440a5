# The map page misreported places, approvals and the cluster

Found by an independent tester (a model), on the map page.

| It showed as | Cause | Fix |
| --- | --- | --- |
| A search went to a namesake 9 km away, with one at 3 km | Only the first 20 in key order were ranked | It asks for the nearest 20. A search by distance costs more than a plain one |
| Without a majority, the panel kept saying that the node did not answer | Stalled layer reads filled the browser's six connections | At most four reads are under way, and the panel's poll does not wait for them. Two tabs on one node can still fill the six |
| "Approved by" stayed after a refused commit | The workspace was not read again | It is |
| Texts that differ in spaces looked the same | HTML collapses them | They are kept, and unusual ones are shown by their codes |
| A reader was offered Approve | The page did not know the role | `/map/account.json` tells it |
| The serving node was listed as down for 3 s | By my reading, a new leader of the catalogue had not heard from it yet | The node at the page's own address is up when it answers. The test alters the reply, and does not play the failover |

Tests: `tests/map_page/test_map_reports.py`. `test_approving_on_a_tls_cluster` expected a reader to press Approve and be refused; it now asks the API for that refusal.
