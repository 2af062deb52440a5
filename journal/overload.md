# Overload: whom to refuse, and when

## The problem

[runtime.md](runtime.md) ended with a fair queue that refused a request after a second. It kept the work going, but
everyone waited that second, and only new HTTP requests were limited. Searches that peers forwarded ran the moment they
were read, and 120 overloaded nodes had lost leaders.

`scripts/bench/overload.py` offers one-core nodes twice their peak. Except for the last row, the figures below come from a machine
at a load average of 30 to 70, where the peak itself moved by half between runs. The one-node runs were the steadiest.

## What was tried

| Policy, with thousands of connections | Share of the peak, three nodes | One node |
| --- | --- | --- |
| In order, refuse after 1 s | 90, 108, 115% | |
| Refuse on arrival once the oldest has waited 0.1 s, up to two for each request served (`b40a0e8`) | 67, 69, 106%; then 95, 116, 102% | 63%, searches alone |
| Newest first, refuse the oldest after 0.1 s, one for every two served, else after 1 s (`3028a7a`) | 105, 94%; then 97, 92, **50%** | 56, 74, 63% |
| The same, one for every four, else after 2 s, and links drained (`2511f0d`) | 83 to 121% in nine runs on a quieter machine | 80% |

**A refusal costs a quarter of a search.** I had taken it for nearly free. It is 14 to 20 microseconds against 67, nearly all in the
kernel. At twice the capacity, refusing all the excess leaves about 70% for work, however early it is done. So early refusal and 80% of the
peak cannot both hold against clients that never slow down. We kept the work. Early refusals are rationed, and the others are
late, which holds their connections. With a few hundred clients a node, which is Nordkart's case, the ration should cover them all; only a unit test shows that.

**Serve the newest.** Once refusals may be late, a fair queue makes the served requests late too. Newest first keeps them at
10 to 40 ms. A queue of 64 or fewer, or one younger than 0.1 s, stays in order, so a burst is treated fairly.

**A fix had to be lucky twice.** With one queue, fixes fell from 12% of completed operations to 5%, and their searches were
wasted. Writes now have their own queue.

**The 50% was not the queue.** Through any node, requests failed after 8 s with "did not answer", though no queue was over
0.1 s long. A link was read once a turn, 256 KB or about eight answers, while the same turn forwarded dozens of searches. The
answers piled up at the sender, in front of its log entries. A turn now takes up to 4 MB from a link, and the next run, which also had the smaller ration, gave 87%.

**Repeats multiplied slow work.** The router repeats a request after 0.5, 1.5, 3.5 and 7.5 s in case it was lost, and each
repeat ran in full. A search of 5 s never finished through another node. A repeat is now ignored while the first is being served.

## What was not a fault

An open loop had stayed seconds behind at two thirds of the closed-loop peak. It did not recur: search p99 was 5 to 7 ms in three
runs. The comparison had been uneven, since a closed loop opens no long edits unless told to. It also batches better: in one pair of
runs, two thirds of its rate took 2.5 cores against its 2.8.

We never reproduced the lost leaders on three nodes, before or after these changes. `varde_peer_silences_total` now counts
them, and the benchmark fails on one. A process that its machine does not run for a second still looks dead, as it should.
