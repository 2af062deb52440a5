# When other towns become the busy ones

## The problem

A prototype that cost half as much passed the gates at no higher rate, mostly because of the seconds after a change of towns. I traced three nodes second by second, at 19,000 operations a second with a change every 15 s.

- One node gets 46 to 54% of the searches. Leaders move after 2 to 7 s, so only followers can help in time. At 90% busy, the leader had passed them 3% of its searches, or less.
- **The new town's shard was split for its load at once.** Three of the four seconds with a split had a search p99 of 27 to 152 ms. On three nodes a split brings no other core to bear, since all can search the shard
  already. It brings an election, checkpoints and handovers, and more searches cross shards ever after. The split's own CPU was under 10 ms a replica.
- **The generator was the next limit.** It takes 70 to 120 µs an operation, as much as the servers, and `make compare` gave it three threads. When it is saturated, requests queue inside it, and that looks like
  a slow cluster: p99 was 600 ms with the servers 60% busy. Reports now say how late it was, and Varde's side has eight threads.
- A trial opens its long edits in the warm-up, and their number grows with the rate. With 750 in 8 s, the first timed second had a backlog of 1 to 3 s; cold caches may have added to that. So the warm-up now grows too.
  **That changes the method,** and `--trial-warm-up 15` restores it.

## What was tried

Four clusters side by side with one seed, data in memory, 72% of their peak, 42 s with three changes. The machine was meant to be quiet, but its processors waited for their host for up to 844 s in a run of 89.
Every trial failed the gates, and only the order within a column means anything. The switches were in a throwaway commit, "Knobs for a trial of the change of towns".

| | Search p99, ms | Servers' cores | Shards |
| --- | --- | --- | --- |
| As it was | 1,245; 11,534; 705 | 2.53; 2.08; 2.12 | 47; 42; 35 |
| Searches spill from 0.7 ms instead of 2 | 1,311; 8,389; 184 | 2.58; 2.04; 2.14 | 47; 50; 37 |
| No split for load | 524; 8,323; 93 | 2.47; 1.96; 2.02 | 24 |
| Both | 97; 6,881; 44 | 2.50; 2.04; 2.04 | 24 |

| Three other runs | Search p99, ms | Servers' cores | Shards |
| --- | --- | --- | --- |
| As it was | 4,850; 4,260; 191 | 2.88; 2.03; 1.76 | 35; 36; 38 |
| Towns cut in advance, as for nine nodes | 12,845; 3,932; 209 | 2.85; 2.25; 1.79 | 506 |
| Rounds 7 ms apart instead of 12 | 8,520; 2,884; 131 | 2.86; 2.10; 1.63 | 46; 44; 34 |

I kept a milder form of "both", **which was not timed by itself**. Where every host has a replica, a shard splits for load only above a host's share, as it does in a large cluster; its commits still need that.
Searches spill from 1 ms. On separate machines, twice the quickest reply is usually more than that, and still decides.

## The result

With all of 0.4.0's changes, data on disk and a plain build, 19,000 a second passed and 21,200 failed. That is [5.6 times PostGIS](past-performance.md), and the target of 10 is missed.
Both passing trials had the old warm-up of 15 s. The towns changed at seconds 45 and 105, and of the 16 seconds outside the gates in those two trials, only one was within 8 s of a change.
The failed trial was already behind in its first 35 s, before any change; its generator was 2.1 ms late, and I do not know the cause.

The fix gate binds first: 20 of 25 ms, where searches used 4.2 of 10. In 11 of those 16 seconds, search p99 was 10 ms or less. The pacer's gap is still 12 ms, since the trials of 7 ms decided nothing.
A shorter one is the next thing to try on a quiet machine.

## Near the gated rate, a second at a time

The commit "Switch the pacer, spilling, naps and yields each second" changes one thing for each second of one run, in the servers and the generator alike. Three one-core nodes, 3 million features, the plain build,
a shared disk, and a machine whose other 24 cores were overloaded. Each figure is the median over a variant's seconds: 8 of them at 21,000 a second, 11 at 26,000 and 20 at 25,000.

| Search p99 and fix p99 in ms; µs an operation | 21,000 | 26,000 | 25,000 |
| --- | --- | --- | --- |
| As it was | 3.3, 13.4; 100 | 5.3, 18.9; 95 | 4.9, 17.4; 96 |
| Full rounds 4 ms apart, not 7 | 3.9, 13.6; 105 | | |
| Searches spill from 0.4 ms, not 1 | 3.7, 16.7; 104 | 9.9, 24.1; 95 | |
| An idle loop naps, so that turns begin 300 µs apart | 4.3, 15.7; 105 | | |
| The loop does not yield while its log syncs | 2.6, 12.7; 101 | 4.5, 18.2; 89 | 4.8, 18.0; 99 |
| The first gap for slow machines (`05fb516a`) | 3.2, 16.4; 102 | 6.1, 23.6; 91 | |

**None was kept.** I had believed in not yielding after two runs, and the third and longest showed nothing. The shorter gap, which the section above proposed, adds half again as many syncs and gains no latency.
The last row was a regression, found before any release: a busy loop made rounds look slow, syncs halved in some seconds, and fix p99 was then 33 to 57 ms. `39960d85` confines that gap to thin rounds on lagging machines.

I also looked for work that only the bad seconds have, by comparing profiles of the six worst seconds at 25,000 with the better half. **There is none.** They had 3% more CPU, nearly all of it ordinary searching.
Merges, folds, handovers and cold caches each added under 1% of a core. The loops are 80 to 95% busy, and the queues are what that gives. So the gated rate is now about three quarters of the closed loop's 33,000,
and **balancing has little left to give: ten times PostGIS needs a cheaper operation.**

| Of the servers' CPU at 19,000 a second | % |
| --- | --: |
| Sending replies. On loopback that includes receiving them | 24 |
| ... of which waking the generator's threads | 11 |
| Sleeping and reading requests | 8 |
| Finding and writing rows | 19 |
| Applying commits | 6 |
| Flushes and merges | 3 |
| The rest, in which no part has over 3% | 40 |

A generator that polled would spare the servers those 11%. That would change the measurement and not the product, so it was not done.

## A split fails a trial

A p99 over 120 s forgives 1.2 bad seconds. On a quiet machine, the tuned build at 27,600 a second had a search p99 of 2 to 7 ms in 20 seconds of 25, but 91 and 156 in two, and ended with 42 shards where it had begun with 24.

So I logged every callback of over 3 ms in a run of 110 s, and matched them with a profile. The three longest were one split for load: **31, 32 and 44 ms, on all three loops at once**, much of it reading along the cuts.
That run's worst second for searches, at 147 ms, was one of checkpoints, as follow a split. Apart from slices of many searches, nothing else took over 8 ms.

The rule above still let such splits through, since a shard with two busy towns is more than a host's share, and the mean lags when load begins. Where every host has a replica, pieces spread only commits.
So there the commits alone must now take half a core. A first version compared them with the mean, and still made 34 and 38 shards in a cold start. With the fixed limit, four runs of four kept 24.

Not done:

- A split is as dear as before. Splits for size, and those of nodes with several threads, still stall.
- Near saturation leaders move about twice a second among 24 shards. Its cost was not measured.
- Letting fixes pass the admission queue gave a median second's fix p99 of 39 ms against 30 in one run, and 29 against 41 in another. The machine's noise decided both.
- Folding a landed workspace takes up to 6% of the loops for a second or so, and reviews as much.
