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

## A crowd on a slow network

On rented machines, twice the peak from thousands of connections completed only 33 to 58% of it. The [simulated day](cpu-model.md) shows the same
(`--nodes 3 --features 4000000 --rate 2170 --trouble surge --crowd N`). There a request's two packets cost half as much as a whole search, and a refusal after
2 s frees its connection for another. So the only way to spend less on the excess is to hold it longer.

| Share of the peak, and seconds until p99 is back, with connections to each node | 400 | 2,000 | 8,100 | 18,000 |
| --- | --- | --- | --- | --- |
| Refuse after 2 s | 88%, 1 | 69%, 12 | 47%, 14 | 48%, over 15 |
| Refuse after 8 s, and start nothing after 2 | 88%, 1 | 86%, 4 | 74%, 10 | 67%, over 15 |
| That, with no early refusal while over 512 wait | 88%, 1 | 87%, 4 | 75%, 12 | 68%, over 15 |
| **8 s, and the backlog gets one request a turn** | 89%, 1 | 87%, 2 | 70%, 7 | 64%, 12 |

One seed each. "Back" is a search p99 of 25 ms and a fix p99 of 60, since these machines are at the edge of the gates at the steady load.
The third row gained too little for its constant, and was never committed. We took the last for its recovery: before, the backlog of writes had half of every turn.

80% cannot be had against unlimited connections at these prices. Receiving the excess takes 18% of the core, and answering it, however late, as much again.
The model leaves out the packets that open a connection. It has not been run on rented machines.

## Saturated nodes that stay behind

After a rolling restart of saturated machines, `varde bench` once had a search p99 of 8 s and a median of 10 ms for a minute, while other clients were served.
That run cannot be repeated, but two things give that picture.

- **One node is over its capacity.** The simulator shows it with no restart at all: at 10,000 a second on 12 nodes, p99 was 12 s and the median 2 ms. The queue is in the generator, so
  other clients do not see it. Restarting all 12 at 8,500 a second gave 0.6 s at most in the seconds that we sampled.
- **Held commits filled the client's allowance.** That run had clients killed during their holds. Each slow reply narrowed the allowance to two, and two held fixes then
  stopped every request to their node. Writes now have their own allowance, and give up their place after 200 ms.

Only the second is fixed here. With searches at followers, 12 nodes begun cold at 9,000 a second stayed behind for a minute, and a rolling restart meanwhile made it worse.
One seed blamed hedged searches: p99 was 12 s with them and 0.54 s without. Three seeds on a later build did not, so a limit on hedges was dropped.

| Search p99 of 25 s, in seconds | Seed 1 | Seed 2 | Seed 3 |
| --- | --: | --: | --: |
| Hedges as they are | 14.9 | 1.3 | 22.0 |
| One prompt hedge for each hundred replies | 16.1 | 1.2 | 21.2 |
| None | 12.1 | 1.0 | 21.2 |

The command is `varde-scale day --nodes 12 --features 4000000 --shard-features 50000 --rate 9000 --seconds 25 --shift-seconds 999`.

## A narrower window for reads gains nothing

Under the crowd a node has 256 searches in progress, and at its peak 80. The two profiles are alike, so we suspected the processor's caches. On eight quiet cores, 15,000 clients completed 17,600 and 18,100 searches a second
with a window of 256, 18,300 and 17,600 with 64, and 18,200 with 32. A few clients got 14,300 to 16,100 just before and 17,300 to 20,300 just after, on the same cluster.
The cores share their last cache with the rest of the machine, and a peak moved by more than the tenth that the target allows.
