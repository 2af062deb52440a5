# When all tablets reconnect

A TLS handshake takes about 3.5 ms where the system's OpenSSL prefers P-384, and it ran on the loop. `neighbours.py --only tablets-reconnect` has 40,000 tablets connect, 2,000 at a time, beside the mix on three cores.
At 12,000 operations a second on a quiet machine, bystanders' p99 was 21 s, the longest turn 4.2 s, nodes took each other for dead 42 times, and 547,889 operations failed.

Each lane now has a background thread with a loop of its own, which takes a connection until its handshake is over. That took two corrections.

1. **Always the newest first** was meant to let a monitor through a crowd. It did the opposite: the script's own request for metrics lay beneath the crowd until it was closed. Strict order has the other fault, that in a long queue
   it serves only clients about to give up. So the order is kept until some client has waited in vain, and reversed for the next second.
2. **Bystanders open connections too.** Our C++ client opened one whenever none was idle, and that request then waited in the crowd. It now takes whichever comes first, the new one or one that another request is done with. The Python client is unchanged.

| At 6,000 a second, on a machine at a load of over 100, once each | Search p99 | Fix p99 | Longest turn | Failed | Taken for dead |
| --- | --: | --: | --: | --: | --: |
| Off the loop, with the first correction | 2.8 s | 18 s | 10 ms | 0 | 0 |
| And the second | 231 ms | 236 ms | 17 ms | 0 | 0 |
| A trivial neighbour | 7 ms | 15 ms | 8 ms | 0 | 0 |

**So the case has not been seen inside the gates.** The rest is probably the measurement: the tablets' threads shared a scheduling group with the generator, which in one trace waited for its core 86% of the time.
In that trace the nodes answered each of 105,303 reads within 25 ms of reading it.

A smaller trial put 1,000 tablets at a time in a group and on a core of their own, which limited how many came. These are the search p99 of each of its 16 seconds, in ms:

| | Before the crowd | In it |
| --- | --- | --- |
| On the loop | 6 to 7 | 9 to 688 |
| Off the loop, twice | 10 to 11; 6 to 15 | 10 to 18; 5 to 14 |

A balancer's check on a new TLS connection still waits with the crowd. Choosing a cheaper curve would shorten the queue, but that remains the system's policy.

## A client's own handshakes

We had blamed the catalogue for `most-accounts`, where bystanders waited 10 s. But its nodes were only half busy, and the same run **with no neighbour at all** had a p99 of 3.3 s. It differs from most cases in using TLS.
Each request that found no idle connection began a handshake, which takes milliseconds of the client's own thread, so more requests found none. Every start and every stall set that off.

The C++ client now begins one handshake in 100 ms with each node, for as long as that node's connections bring replies. After 200 ms without one there is no such limit. So a pool grows by only ten connections a second, which a distant client with many parallel requests will notice. That was not measured.

| Search p99 in ms, at 9,000 a second | Before | With the pace |
| --- | --- | --- |
| No neighbour, 12 s | 3,277 | 36 |
| `most-accounts`, with the [catalogue's journal](costly-requests.md#causes-in-the-measurement-and-in-the-nodes) already mended | 1,024; 14; and 1,049 on a quiet machine | 9; and 2,097 and 39 at a load of 80 |

**So the start is not mended.** In the last two runs the long waits lay in the first 16 s and 3 s, after which most seconds were inside the gates. Probably a generator that is busy with handshakes reads no reply for 200 ms, which lifts the limit.
That handshakes are the cause rests on the run without a neighbour and on the nodes' time for them. The generator itself was not sampled.

`tablets-reconnect` finishes if it is given time: 111 s on a quiet machine, and over 200 on a busy one with two cores for the clients. Its bystanders' p99 was 39 and 74 ms, before the pace. It was not run again.
