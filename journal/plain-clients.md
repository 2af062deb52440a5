# Plain clients, threads and TLS

A plain client asks any node for GeoJSON, without a token. It cost 209 µs an operation against 86 for a routed one, and on 120
machines completed 39,700 operations a second of 68,000. The target was about 130 µs, and **it was not met**.

All figures are µs of server CPU an operation, on three nodes with a million lean features. Rivals ran at the same time for 5 to 8 s, on a
32-vCPU VM at load averages of 25 to 95, which also makes every figure high. Equal builds mostly agreed within 2%, and once differed by 14%.

## Where the time goes

At 4,000 a second, the median of three runs, before GeoJSON was made from compact rows:

| Routed, binary | With GeoJSON | And no token | And any node |
| --: | --: | --: | --: |
| 241 | 290 | 330 | 358 |

No function had a tenth of the profile. So each change below is a few percent on loopback, and most were chosen for what they take off the network.
All together, with the other work of that day, a plain operation in a closed loop went from 276, 301, 266 and 281 to 286, 271, 247 and 264.

## Threads: move the connection

A routed request landed on any thread of the leader's node. A port for each thread had measured 13 to 15% less, but users would have to
open those ports. Instead a request names its thread, and the server hands over the socket, the TLS state and the parsed request. It costs one wake-up, and
only when the thread changes. The C++ client keeps connections by thread, and 278 moves served 117,000 requests. The Python client lets one connection
move, since a handshake costs far more.

| At 10,000 a second | Four threads, before | Four threads | One thread |
| --- | --- | --- | --- |
| | 302, 318, 309 | 232, 244, 229 | 188, 166, 165 |

Ports could save nothing more, so they were not built again. We put the rest of the gap down to twelve loops and twelve logs batching less than three at the same rate.
A plain client names no thread, and still pays the hop.

## The freshness check: a witness

A read without a token needs a majority to confirm its leader. A lease would trust a clock. But a follower that forwards the read can send its term along,
which is all that it would have answered ([the argument](../src/shard/README.md#freshness)). That removes two messages of six.

| | Before | After |
| --- | --- | --- |
| 5,000 a second | 280, 308, 254 | 277, 274, 251 |
| 96 clients | 323, 290 | 296, 259 |

It helps only where the asked thread holds a replica: two reads in three on three one-thread nodes, and hardly any on 120. Sending each read by way of a follower
would save one message of six there, and make reads wait for a slow follower. It was not built.

Letting the asked node's own follower answer (`Varde-Read: here` for everyone) gave 398, 299, 253, 254 and 276 against 337, 318, 273, 254 and 294. That is too little for a
grant, which locks the whole shard, at every read.

## Bytes between nodes

GeoJSON is made from compact rows when they come from another node. Those take under half the bytes of plain ones. Using them for every GeoJSON search cost 2 to 4% more
on loopback, because each id must be worked out from the first vertex. With a cheaper way to do that, and plain rows from the node's own shards, the cost is lost in the noise:
357, 264, 286, 271, 247 and 264 against 291, 270, 260, 285, 254 and 281, of which the first run was on a cold cluster.

## Batching: a gap between turns lost

A turn already sends one write to each peer. To make turns carry more, `25d685c` lets them begin at most every 200 or 500 µs (`VARDE_NAP`).

| | No gap | 200 µs | 500 µs |
| --- | --- | --- | --- |
| Routed, 9,000 a second | 135, 145, 138 | 135, 147, 136 | 171, 146, 129 |
| Plain, 5,000 a second | 308, 318, 315 | 311, 315, 314 | 304, 299, 312 |
| 12 clients, operations a second | 6,962 | 7,076 | 5,932 |

The machine was so busy that waiting for a processor batched the work anyway, so a calm one may say otherwise. On 120 nodes a link carries about five searches a second,
and no tolerable gap would join two of them.

## Compression

One page of 48 KB of generated GeoJSON, the best of seven rounds:

| | libdeflate 1 | ISA-L 0 | **ISA-L 1** | zstd -3 | zstd 1 |
| --- | --: | --: | --: | --: | --: |
| µs | 169 | 78 | **83** | 76 | 115 |
| KB | 10.7 | 14.4 | **10.8** | 15.3 | 10.1 |

Every client knows gzip, and ISA-L was already linked for checksums. Each slice is compressed by itself, so a slow reader holds no compressor. In the mix, `varde bench --gzip` took
a plain operation from 397, 406 and 414 to 605 (a cold cluster), 496 and 517, and the mean reply of any kind to 11 KB. We always do as the client asks: the server cannot see the slow link behind a proxy.

## Writing GeoJSON

Old and new ran by turns in one process, on the generated map and three real ones. Keeping all that precedes the decimals as one piece of text, from feature to feature, and reading steps without
a branch took 17 to 23% off. In a server, over a third of the writer's samples then lay at the two loads from its 40 KB table of digits. Vector arithmetic is 2 to 10 points slower
while that table is cached, and 0 to 16 faster when it is not. In a server it had 9 and 15% fewer samples, which is no more than other functions moved.

## TLS

Of a node's CPU under TLS, AES-GCM was 6.5%, the rest of OpenSSL 7%, and copying 2%. Accounts were 0.3%. Sizing the output once saves a copy, and compact pages halve the bytes and fit one record.
At 3,000 a second TLS then added 11, 11, 6 and 24%, and the build from before it 47, 2, 11 and 9%: the machine was too noisy to tell them apart.
The kernel's TLS would save the copies, but this kernel has none. Sealing records ourselves might save half of the 7%, and is not worth owning.

## Python

The client parsed GeoJSON, and Shapely built each shape from that. A first reader of compact pages walked each geometry in Python, and was at 0.55 to 0.91 times the speed of GeoPandas on PostGIS.
Now a geometry stays packed until it is asked for, and NumPy turns a whole answer into WKB. The client's CPU in ms, before and after, with Shapely 2.2:

| Features | Search | And a GeoDataFrame | And every `.geometry` instead |
| --: | --- | --- | --- |
| 10 | 0.8, 0.4 | 5.7, 3.1 | 0.9, 1.6 |
| 100 | 2.6, 1.3 | 9.8, 5.1 | 4.2, 6.6 |
| 10,000 | 224, 112 | 537, 163 | 347, 503 |

The last column is the price: Python reads varints more slowly than C reads JSON. Frames are now [level with PostGIS](../docs/reference/performance.md#from-python). To pass it, the server would have to send Arrow.

## Packets in a large cluster

The target was 2.5 packets between nodes for each operation, and **it was not met**. Passing a search to its leader takes two by itself.

These are from 12 nodes at 285 operations a second each, on three saturated cores of a busy machine, for 15 s. Queues let messages share packets, so all counts are low and uneven, and nearly every run missed the latency gates.
The losers are in the commit "Try shared confirmations, redirects and gateways for plain clients".

| Design | Packets | µs of CPU | |
| --- | --- | --- | --- |
| Before | 5.43, 5.17, 4.53 | 569, 637, 583 | |
| **By way of a follower,** which adds its witness | 4.69, 4.06, 4.58 | 562, 571, 572 | Three hops instead of four |
| **... and guessing the time** of a search that crosses shards | 4.06, 4.10, 3.98 | 503, 522, 520 | A later build, with other work too |
| Instead: a host confirms all its groups together, every 4 ms | 4.99 | 624 | The median search went from 2.6 to 5.8 ms |
| Redirects to the leader, with the way by a follower | 3.20 | 560 | A second round trip for the client, and no way through a proxy |
| Redirects and shared confirmations | 3.02 | 547 | |
| Two drained nodes as gateways, with the way by a follower | 4.90 | 546 | They used 0.76 of the 1.87 cores |

On 21 nodes at 100 a second each, the way by a follower gave 5.87 against 6.78, in one run each of builds a quarter of an hour apart.
No `varde gateway` was written. A drained node does its work, and moves the cost without lowering it.

### Again, on a quiet machine

The same patch on a later 0.4.0: 21 nodes at 285 a second each, 6 million features, three clusters at a time with eight cores each, three runs of 15 s. All passed the gates, and no checked answer was wrong.

| Design | Packets | µs of CPU | Median search, ms |
| --- | --- | --- | --- |
| A round of confirmation for each read | 5.28, 5.41, 5.24 | 735, 691, 686 | 0.9 |
| **By way of a follower** | 4.38, 4.44, 4.47 | 673, 629, 616 | 0.8 |
| One confirmation for a host's reads, every 4 ms | 4.93, 4.98, 4.80 | 721, 697, 676 | 2.4 to 2.6 |
| Redirects, with the way by a follower | 3.36, 3.37, 3.27 | 602, 640, 601 | 0.9 to 1.0 |
| Redirects and shared confirmations | 2.93, 3.06, 3.13 | 593, 620, 619 | 2.7 to 2.8 |
| Four drained nodes as gateways, with the way by a follower | 4.65, 4.67, 4.64 | 591, 579, 582 | 0.8 |

No design reaches 2.5. Redirects only move two packets to the client's link, which this count leaves out, and cannot pass a proxy. The gateways used 1.5 cores, or 255 µs, so the nodes with data
did about half their former work. The sum was 5 to 12% lower too, which the saturated trial had hidden. So [proxies.md](../docs/operating/proxies.md) now advises drained nodes, and there is still no `varde gateway`: it would be the same code.

**Why three packets are the least for a read.** It must reach a replica and come back, and a majority must speak after it began. Without a clock that takes two of the three replicas, and the shortest way through both has three hops.
Sharing helps only if reads wait for each other. A host has about 165 reads a second for each follower that it needs, so a round of two packets beats the one extra hop only with a wait of over 6 ms.
The asked node could be the witness if every election had to hear from all other nodes, but then any second dead node would stop a failover.

## Why half the day collapsed

**A slow call sent more packets.** Each of these rules was written for one faulty host, and all of them fired once every host was slow.

| From | It sent | Now |
| --- | --- | --- |
| 8 ms | The read again, directly. If that came first: a round of confirmation, a notice, and no way by that follower for a second | The delay grows until a host hedges about three times a second |
| 100 ms | An inquiry to each of three replicas, and again every 100 ms or so | With over 16 nodes, none while the host answers calls of that age |
| 500 ms | The request again | Likewise |

Nor was anything refused, as we read the code. The queue is in the network, where no loop sees it, and a thread lets 4,096 reads be under way: 14 s of its load, past their deadline.
Now a caller sends one new search at a time to a host whose replies stay over 400 ms late, and refuses the rest. Only a unit test shows that rule: the generator reported no retry in the three runs below.
Narrowing the thread's window of reads was not built, since costly searches would then shut out quick ones.

Two more changes take packets away. The slower replies are, the longer a follower leaves between its packets to a leader, up to 16 ms, and all callers choose the same follower.
And Linux stops delaying acknowledgements on a link once one has waited in vain, so the link asks again after that. The [earlier trial](upkeep-by-the-host.md) asked after sending, which was too soon.

`scripts/bench/tunnel.py --features 2M --microseconds 300 --seconds 10`, with a warm-up of 5 s: 21 nodes and the relay on six cores of a busy machine, with data in memory. Three runs each. No checked answer was wrong.

| Plain operations a second for each node | | Before | After |
| --: | --- | --- | --- |
| 40 | Packets between nodes, bare acknowledgements included | 9.2, 9.6, 8.9 | 7.8, 8.4, 7.6 |
| | Search p99, ms | 28, 29, 16 | 34, 17, 15 |
| 70 | Packets | 12.6, 11.5, 7.8 | 6.8, 7.0, 6.8 |
| | Search p99 | 7,406, 21,758, 33 | 37, 20, 36 |
| 100 | Completed a second, of 2,100 | 769, 273, 772 | 2,063, 2,020, 2,082 |
| | Failed | 3,373, 12,395, 6,047 | 0, 0, 0 |
| | Search p99 | 27,001, 32,768, 29,622 | 2,195, 3,310, 1,769 |

At first every detoured read waited, for up to 12 ms (`266539b1`). With the rule for inquiries and no refusals, one run of that had a p99 of 51, 1,999 and 14,418 ms. Now a read waits only behind another.

Only the acknowledgements were timed alone, on 21 nodes without the relay, twice each. Bare ones for an operation went from 3.46 and 3.31 to 2.64 and 2.96 with plain clients at 50 a second each, and from 0.66 and 0.65 to 0.52 and 0.56 with routed ones at 100.

On 120 simulated nodes (`varde-scale day --plain --rate 34000 --seconds 12 --shift-seconds 60 --thinning 400 --seed 4101 --messages`), which have no acknowledgements and get binary replies:

| | Search p50, p99 (ms) | Busy | Inquiries and their answers, a second | Hedges that came first | Raft's messages |
| --- | --- | --: | --: | --: | --: |
| Before | 49, 2,048 | 88% | 18,121 | 3,164 | 44,265 |
| Every detoured read waits | 15, 125 | 72% | 467 | 123 | 32,440 |
| As built, with that day's other work | 13, 207 | 73% | 545 | 120 | 32,824 |

That is one seed, and it favours the design that lost above. Seed 4102 printed no second in 25 minutes, before or after, and was stopped. The first row's rates are spread over the time that its backlog took too. **Half the day still misses the gates, and a read still takes three hops.**
The day with the hot city gained nothing there: 91 and 90% busy, with half as many inquiries. [scale.md](../docs/reference/scale.md) has the run on 120 machines, which did not collapse.

| Not built | Why |
| --- | --- |
| Datagrams for the three hops | They would end about two acknowledgements a read, but need a port, a cipher and a way back to TCP of their own |
| Sending a plain client's commit to the leader whole | It saves the fetch: 0.23 messages an operation |
