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
