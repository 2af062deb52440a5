# A change without a key took effect after later requests

- **Found by:** independent testers (models), in core. It was a known issue.
- **How it showed:** A node was paused or cut off during a change. The client gave up, and made another change elsewhere. The first then undid it.
- **Cause:** The connection was looked at only before the work began, a node planned and sent its tries until its own deadline, that deadline began when the node read the request, and no leader knew of it.
- **Fix:** `src/base/rpc/unkeyed.h`. The deadline counts from when the kernel received the request. Each try looks at the connection, and carries an expiry in cluster time, after which the shard or the catalogue refuses to log it. That is half a second at first, and four times as long after each try that has lapsed. A leap of cluster time costs a try at most, and no refusal.
- **Tests:** `LateChange.*`, and `test_a_node_that_wakes_drops_a_request_that_is_too_old_or_abandoned` in `tests/api/test_repeats.py`.
- **Cost:** Two system calls for each change without a key, and another try if it waits over half a second. The expiry needs format 3.
- **Left:** A request that nothing marks as abandoned cannot be told from one whose client still waits. So it may take effect for 10 s after it arrived, or for one allowance after its node has seen the connection close. Time in a proxy, or in a suspended machine whose clocks stand still, does not count. `OpenLateChange.*` shows it.
