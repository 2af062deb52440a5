# Links that half work

## The problem

An independent tester (a model) cut one pair of three nodes, put a node behind a port with a smaller MTU, and slowed another's link during a load. Requests failed for as long as the first two lasted.
`/ready` was 200 throughout. `varde status` said "All is well" in two cases, and advised `--accept-loss` in the third. A packet costs about 135 µs on rented machines, so a cure may add none to a sound cluster.

## Options

| Option | Why not, or what it gives |
| --- | --- |
| A full-sized ping now and then | Costs packets everywhere, and hosts that share no group exchange no pings. Not built |
| Count TCP's timeouts | Blind to a clean cut, which looks like a death, and the simulator could not play it. Not built |
| Pass everything through a third host, Raft too | No leader need move. But the restart rules read closed connections and the timing of pings, and would need their arguments again. Not built |
| Only move leaders | Does nothing for a coordinator that shares no group with the leader |
| **Probe on suspicion; pass requests on; move leaders** | Built |

A silence, a call that waits for a whole round of 500 ms, or a voter that lags starts a **trial**: two small packets, and then two of 10 KB. A host begins two a second at most.
The verdict is a difference, and no timeout: the peer shows life in four rounds, and no large probe returns directly. A late echo counts. So a dead, paused or overloaded peer breaks no link, which a test holds.

A host's load and broken links leave in the packet of its ping, and only when it is busy or has such links. A leader compares each voter with its commit index of two seconds ago, once a second, and tells the catalogue in its heartbeat.

## Results

The tester's four scripts hold, in one run each. In the simulator, a broken pair serves everything from 6 s on, and its leaders gather at the third node, so that no replica falls behind.

Random faults in the simulator then found three gaps that those scripts had not. A node behind a small MTU was told of its trouble only by large probes. A second thread of a node answered directly what had come round.
And a leader with no sound majority could bring no heir up to date, so it now simply resigns.

Seed 270 left a search unanswered for 10 s at a node of a tenth the speed. Nothing was lost or stuck: the node was swamped, a turn of its loop took 1.8 s, and the 2 s between a request's deadline and the check held
only one. It sent its 503 after 11.2 s, in the very turn in which the check fired. The check was wrong to demand an answer of a node that the fault denies a turn, so a slowed node now gets two more turns, and no fixed time.
That a swamped node's turns grow so long is not mended: the simulated loop takes in all waiting packets at once.
The seed then failed on a single 429: the nodes before it had used up the 12 s, so node 4 was first asked 2 s after their end, and only once. Hosts of 128 KiB say 429 often, so that is now tried again for 2 s.

The price: three nodes with a broken pair have one leader's processor. Replication does not go round, so a replica that reaches no other voter stays behind, and status says so. An idle cluster does not notice a wrong MTU.

## The machine around a node

- **Keeping a name's last address did not end the outage.** We had taken the look-up for the whole cause. A node that had only ever been called had no address to keep, and its slot for the peer was always
  taken by a dial that was bound to fail, so it never answered on the link that the peer had opened. It now falls back on that link, and looks up the name of whoever calls.
- A dead node's name is asked for once a second, by the tester's count, where it was 140 times.
- **The log** has a queue of its own. spdlog's asynchronous logger cannot be flushed with a time limit, which a stop needs.
- **Open files** get a warning and metrics, and no cure: a node that ignores the warning still runs out. Closing idle data files would need care for those that are removed while open.
- `/proc/stat` still covers every tenant of a node's processors. That is what relief wants, since their time is as lost as stolen time. Under a quota, a throttled loop counts as busy.
