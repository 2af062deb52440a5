# Real clients

QGIS, GDAL and browsers send TLS, an account, GeoJSON and `Accept-Encoding: gzip`, to any node and without a token. An independent study (by a model) found that this cost 3.4 to 3.8 times a routed operation with TLS, and that gzip was the largest part.

"In turn" means three runs each of the plain build on an idle 32-core AMD EPYC VM, with a million features and 4 s of a closed loop. No operation failed, and no checked answer was wrong.
"Paired" means clusters on the same cores of a crowded machine, whose generators took turns every 0.15 s. Equal clusters then differ by up to about 4%.

## No gzip for a near client of a busy thread

| In turn, microseconds an operation | Before | After |
| --- | --- | --- |
| Routed, with TLS | 123, 118, 125 | 114, 110, 120 |
| Real and near | 329, 320, 320 | 244, 210, 223 |
| ... in routed operations | 2.7, 2.7, 2.6 | 2.1, 1.9, 1.9 |
| Real and far | As near | 352, 291, 295 |
| With a new connection for each box | Not measured | 4,471; 4,286; 4,110 |

Near against far is the gain of this change alone: 24 to 31%. **The ratio started at 2.7 here, and not at the study's 3.4.** The routed runs may still have been opening connections, which took 12% of one profile and flatters the ratio.

TCP's least round trip cannot tell who is near, since a tunnel or a TCP balancer ends the connection. So a client must also have answered something within 10 ms: the handshake, or a reply.
The kernel's times of the last data sent and received give that, whatever our own threads were doing. An HTTP proxy answers quickly by itself, so it is known by its headers or by `--trust-origin`.
Each doubt falls on the side of compressing. On a crowded machine a P-384 handshake sometimes took over 10 ms, and that connection stayed far until a request followed a reply at once.

My first version never fired: a node's own URL is among its trusted sites, so every request seemed to come through a proxy.
A network that fills before the processor does was not tried. The thread should then fall below half and compress again, but it may settle with both half used.

## Moving plain searches lost

"Spare a busy thread gzip for near clients, and move plain searches" moved a connection to the thread with the replica under its box, unless that thread was over half busy and 15 points busier. The study's prototype had saved 4 to 8% of CPU, with twelve threads on five cores.

| In turn, three nodes of four threads, a core each, GeoJSON without TLS | Without | With |
| --- | --- | --- |
| Microseconds an operation | 312, 302, 300 | 315, 322, 301 |
| Thousands a second | 36.7, 38.6, 38.7 | 28.8, 27.1, 29.0 |

**It saved nothing, and lost a quarter of the rate.** The cores went from 97% busy to 74%. Writing and sending GeoJSON had been spread evenly, and the move most likely gathered it where the hot shards are. Threads that share cores would hide that.
Moving only to calm threads would act only when CPU is not scarce. So it was taken out again. It was not tried with a replica's own answers to fresh searches, beside which the study saw more gain. [Any thread must search](any-thread-searches.md) instead.

## Handshakes

Server CPU for a connection and one request, in microseconds, on a crowded machine and before these changes:

| The client offers | Full | Resumed |
| --- | --- | --- |
| P-256 | 900 to 1,300 | 790 to 870 |
| P-384, which this machine's OpenSSL is configured to prefer | 4,500 to 5,000 | 5,100 to 5,300 |

With P-256, OpenSSL is 53% and the kernel 27%. **Handshakes did not become cheap.** The curve is the client's and the system's choice, and we leave it to them. Resuming without a new exchange would give up forward secrecy.
A node now issues one ticket and not two, which was not timed. What is left is a newer OpenSSL, and QGIS keeping its connections.

Tickets of TLS 1.3 are sealed with a key that derives from the private key shown to clients. The cluster's secret would cover nodes with certificates of their own too, but a revoked node knows it, and could then pose as any other to a client that resumes.

## The routed mix: what did not help

Its profile is flat. At saturation the kernel has 30% and finding and copying rows about 20%, and none of our functions has over 2%.

| Paired, microseconds | 96 clients | 3 clients | Plain, 96 clients |
| --- | --- | --- | --- |
| As it was | 150; 131 | 264; 288 | 292 |
| The program's code on huge pages | 152; 139 | 274; 294 | 301 |
| The heap on huge pages | 145; 138 | 264; 284 | 298 |
| jemalloc's thread cache up to 256 KB | 148; 132 | 264; 277 | 290 |

- Sending replies of over 24 KB at once, while they are in the processor's cache: 509, 511 and 549 for real clients against 495, 520 and 557.
- One `pwritev2` with `RWF_DSYNC` for the log's write and sync: 115 against 114 in a small program. A disk with forced unit access might gain.
- **Kept:** TLS seals into one buffer that the thread keeps. Paired, routed clients cost 199 against 205, and real ones 0 to 2% less. The first row of the first table shows 4 to 7%, but its ranges overlap.

A lightly loaded node costs about twice as much an operation. At 6,000 a second the log's thread had 9.5% and switching between threads 9%. Below 30% load each commit has a round of its own, and a sync took 114 microseconds by itself.
So that gap is rounds and wake-ups, more than the request path. Spacing rounds there would cost fixes time where CPU is spare. BOLT was not tried again.
