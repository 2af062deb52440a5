# The runtime: event loop, HTTP, overload and TLS

All figures are from one 32-vCPU AMD EPYC VM over loopback, which other builds and benchmarks kept at a load of 30 to 60.
One configuration moved by a factor of two from minute to minute, so the sides of a comparison ran at the same time
or in turn, and small differences mean nothing. The VM has no instruction counters.

## The problem

A whole search should cost about 40 microseconds. A first probe had put Beast's own HTTP server at 34-36 for a
30 KB reply, and at 96-117 with TLS, so the transport alone could have used up the budget. The layers above also need
something that Asio does not offer: a moment when all the ready input is handled, so that one fsync and one write for
each peer can cover it.

## The loop: Asio only says what is ready

| Option | Verdict |
| --- | --- |
| Asio's asynchronous reads and writes | Not built. Each idle connection would own a read buffer, and handlers that start new reads leave a turn without an end. |
| Asio for readiness, with our own `recv` and `sendmsg` | Chosen. |
| epoll directly, behind the same `Loop` and `Watch` | Built in `bbc703a`, measured and removed. |

`scripts/bench/http`, server CPU in microseconds for one request, three runs, both servers at once:

| Reply, connections | Asio | epoll | Asio with TLS |
| --- | --- | --- | --- |
| 100 bytes, 1 | 12.9-13.1 | 12.9-16.5 | 16.1-17.5 |
| 100 bytes, 64 | 9.7-13.4 | 9.7-12.1 | 20.9-38.5 |
| 30 KB, 1 | 15.8-16.0 | 15.8-20.8 | 30.8-33.0 |
| 30 KB, 64 | 13.4-17.6 | 13.0-13.9 | 42.6-63.3 |
| System calls, 1 connection / 64 | 5.0 / 3.1 | 3.0 / 2.1 | |

Asio adds an `epoll_ctl` to every wait, and an empty `epoll_wait` to every turn. I expected two calls in five to
show clearly. With one connection they do not; with 64, epoll may save up to 4 microseconds. In a profile of the whole
mix, `epoll_ctl` is 0.9% of the CPU with 64 clients and 2.0% with 6,000, while `sendmsg` is 16-19%. That did not pay for a reactor
of our own, which also needs Linux 5.11 for timers finer than a millisecond. Only `loop.cc` knows about Asio, so it is a
cheap change once the rest is fast enough for 2% to matter. It [later was](read-path.md), with a timerfd for the timers.

A connection is one coroutine, and reads into a buffer that belongs to the thread. With 15,000 idle connections (the
VM allows 20,000 files) each took 1.2 KB and no CPU; with TLS, 20 KB. A deadline is not a timer for each request: a
socket's one timer moves only when it fires.

## Overload: two wrong answers first

Three nodes shared one core, so that the generator could overrun them. They peaked near 5,000 operations a second.

1. **Only a cap on requests in progress.** A search on the leader ends without suspending, so it is never counted, and
   a turn served every ready client before any peer. With thousands of clients, 32 turns took over 0.5 s,
   which is the scale of an election timeout.
2. **A 1 ms slice of each turn for new requests, and 429 after 50 ms in a standing queue** (`59a4ab9`), the usual advice
   for queues. At four times capacity the generator completed **51 operations a second** and sent 865,865 requests again.
   A refusal costs a good part of what a search does, and the clients came back within milliseconds, so every slice went to
   refusing. I had assumed that clients would wait as `Retry-After` says. Our own did not.
3. **The same slice, and 429 only after a second** (`1a9b612`). A connection has one request under way, so it can then be
   refused at most once a second, whatever its client does. No turn passed 0.5 s.

With the third, on a later and faster build, 12,000 a second were offered to a peak of 4,900-8,400. The cluster completed
90%, 73% and 99% of the peak measured just before, with no wrong answer; the peak itself drifted that much. The price is
that requests wait up to a second under overload. Serving the newest first would hide that, but it would refuse
requests from a thousand closed-loop clients that a fair queue serves without one error.

## TLS

OpenSSL reads the socket itself and writes into a string, so a reply of several records still leaves in one system
call.

Two clusters of three nodes ran side by side, one with TLS, mutual TLS and accounts, on a million lean features with no long edits:

| Operations per server CPU-second | Plain | TLS | Loss |
| --- | --- | --- | --- |
| Both at 3,000 a second | 4,725, 4,950, 4,725 | 3,596, 3,917, 3,549 | 21-25% |
| Closed loop, 24 clients | 5,069, 5,493, 5,377 | 3,567, 3,748, 3,642 | 30-32% |

In the closed loop the TLS side ran at a lower rate, so it also batched less. OpenSSL's two libraries are 11% of its
profile, of which signing receipts is 2-3%, and checking the token is 0.2%.

A handshake cost 3-5 ms, ten times my guess. The machine's OpenSSL configuration chooses the P-384 curve, and the
profile is generic big-number code; `openssl speed` does X25519 in 0.05 ms. Varde leaves the choice of curves to the system's policy.

## Smaller decisions, not measured

- **Pings and large messages.** Sending every large message on a second connection would reorder Raft's appends all the
  time. Messages keep one order, and small ones take a second link only while the first has been backed up for 50 ms.
- **`closed()` must not lie,** because the restart rule takes it as evidence. An idle link ends with a goodbye from each
  side, and a timeout is not reported at all.
- **Hellos name the nodes that have moved.** A test that replaced two of three nodes at new addresses stalled for good:
  both knew the survivor, neither knew the other, and addresses came only from the catalogue that they were needed for.
- **Founding is a flag.** If an empty folder founded a cluster by default, a first node with a new disk would serve an
  empty map at the old address, and accept writes.
- **The root token is a file,** not a catalogue entry, so that an operator can act while the catalogue is down.
