# How clients find leaders

## The problem

The first clients fetched the whole routing table on a timer: every 2 s in C++, every 10 s in Python. With three nodes
nobody noticed. On 1,000 node processes with 1,000 shards the table was 254 KB and took 5 ms of a node's one thread. At the
brief's 25,000 shards and 40,000 tablets, that is over 3 MB, 4,000 times a second. The catalogue had been built so that
nothing grows with the square of the cluster, and the clients undid it.

## Options

- **Poll for changes since an edition.** Still one request a client a period, and a tablet learns of 25,000 shards to use three.
  Not built.
- **Redirect.** Costs the misrouted request a second round trip over the tablet's slow link, and GIS clients that
  pick any node would pay it every time. Not built.
- **Answer anyway, and correct the client in the reply.** Chosen. The request names its key. A node that does not lead the
  key forwards it as before, which brings its own map up to date, and then names the range and its leader. A client that is right
  costs one map look-up, and learns only of the places that it works in.

## What we got wrong

We thought that this was all, and the timer had been doing a second job. A machine that loses power or its network closes
no connection, so no reply ever corrects the client. With one node of five frozen for 10 s under 2,000 operations a second, search
p99 in each second from the freeze, in ms (one run each, on a busy machine):

| Client | 1 | 2 | 3 | 4 | 5 | The whole run's fix p99 |
| --- | --: | --: | --: | --: | --: | --: |
| Corrections only (`78a360b`) | 10,093 | 9,437 | 8,389 | 7,406 | 6,488 | 10,093 |
| With silence | 1,098 | 442 | 1 | 2 | 2 | 557 |

The cluster had new leaders after a second in both. Now a node that has owed a reply for 400 ms gets no new requests. When
another node then serves one of its keys without naming it, the cluster has evidently deposed it, and the client gives up the
requests that wait there and repeats them. A short timeout would have been simpler, but it repeats slow requests just when a
cluster is overloaded.

A client with a single request under way has nothing to learn from, and waits for its timeout: 15 s in C++, 12 s in Python.
In that run one step of a long edit waited 9 s.

## Going round a leader

A client limits its requests to each node. But once a leader had failed one, its keys went to random nodes for a second, each with a limit of its own,
and all of them passed the requests on to that leader. So the flood grew with the cluster. We found this by reading, after 976 machines had stalled
on one trio ([scale.md](scale.md)), and could not run that size again: it is a likely cause, not a proven one. Requests that go round a leader
now share one allowance, which `SlowCluster.*` checks.

## A machine that vanishes

A request that is not for a leader's key has nothing to learn from either. On 120 machines, long edits that had drawn a destroyed node waited on its kept connections,
with a timeout of two minutes, and a node that had failed was shunned for only a second. The Python client probes `/health` after two silent seconds. In C++ that
needs a watchdog with a lifetime of its own, so we let the kernel do it: bytes unacknowledged for 3 s end the connection, and so does an unanswered probe after 10 s of quiet.
Probing sooner would cost 40,000 idle connections thousands of packets a second. A frozen process still acknowledges, and is left to the rules above. With one machine
of twelve destroyed, the slowest operation then took 1.2 s.

A node that forwards had a similar delay: it learned of a new leader, but looked only every 100 ms. Waking on the news took the median simulated failover from 1.28 to 1.19 s on
24 nodes, and from 1.48 to 1.39 s on 120, where nodes ask more rarely so as not to flood the survivors.

## A list of nodes that came too early

The Python client listed the nodes once in five minutes. A founder is in the catalogue before its address is, and `varde cluster up` returned up to half a second before the
nodes' caches had the addresses. A client that began then knew one node, and failed when that one died. The test for this passed for days, until a slow machine ran it.
With 20 clusters starting at once, 9 of 160 clients failed, and they were exactly those that knew one node. Now `cluster up` waits for the addresses, and a client that knows fewer than
three nodes asks again each second, which also covers a cluster that grows. None of 160 failed after that.
