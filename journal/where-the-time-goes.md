# Where the time goes

One table for each state of the main job that has been run at full size, the oldest first. `scripts/bench/fleet.py` prints the figures.

## 0.5.0

An independent tester (a model) made these runs and this table. It ran f164fdd2 on 120 and on 450 one-core machines with 4 GiB each, in three zones, with 200 million lean features. 1,000 machines could not be had.
It used `scripts/bench/fleet.py` and the plain build, with 14 and 50 four-core generators. Each column is one run. **No checked answer was wrong in any of them.**

**The cluster carries what its busiest few machines carry.** With 3.75 times the machines, three times the day gives waits of 13 s while a third of the median machine is idle.

### The tables

Shares are of the median machine, from `/proc/stat` and each thread's counters. *Network* is the rest of the busy time, mostly the tunnel that these machines send through. For the floor it includes the floor's own process.

| | 120: floor | 120: the day | 120: 1.5 days | 120: three failures | 450: the day | 450: floor, 3 days | 450: 3 days | 450: 5 days |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Seconds | 30 | 125 | 30 | 110 | 65 | 15 | 45 | 45 |
| Offered, thousands a second | 68 | 68 | 102 | 93 | 68 | 204 | 204 | 340 |
| Operations failed ‡ | 0 | 0 | 0 | **33,722** | 0 | 0 | 49 | **228,879** |
| Requests sent again, thousands | 0 | 6 | 16 | 416 | 3 | 0 | **1,042** | 2,470 |
| Search p50; p99, ms | 5; 631 † | 8; 664 † | 26; 8,913 † | 69; 31,719 † | 2.3; 28 | 2.1; 54 | 5.7; **12,583** | 4,981; 29,884 † |
| Fix p50; p99, ms | 10; 811 † | 37; 918 † | 87; 9,437 † | 160; 36,700 † | 7.4; 58 | 4.1; 95 | 31; 15,073 | 5,177; 46,662 † |
| Computing: the loop's own code, and background jobs, % | 1 | 17 | 22 | 23 | 6 | 1 | 14 | 14 |
| Sending: the loop in the kernel, and the network, % | 26 | 38 | 44 | 45 | 18 | 23 | 40 | 41 |
| Disk: the log's thread, and idle on I/O, % | 0 | 2 | 1 | 1 | 1 | 0 | 1 | 1 |
| Taken by the machine's host, % | 8 | 12 | 17 | 20 | 3 | 2 | 8 | 10 |
| Idle, waiting for requests, % | 61 | 30 | 15 | 10 | 71 | 73 | 35 | 34 |
| The loop was runnable but waited for the core, % | 1 | 26 | 39 | 44 | 5 | 0 | 26 | 29 |
| Mean search at its node, ms: the median machine; 90%; the last | | 3; 7; 35 | 9; 23; 77 | 38; 112; 318 | 0.7; 1.2; 21 | | 33; 150; 831 | 27; 342; 592 |
| Mean write, likewise | | 23; 33; 121 | 42; 86; 2,648 | 82; 252; 972 | 4; 6; 32 | | 49; 289; 1,826 | 67; 520; 1,692 |
| The most asked machine, over the mean, in every fifth second | 1.0 | 1.7 to 3.0 | 1.6 to 1.8 | 1.8 to 2.6 | **4.4 to 5.3** | 1.0 | 3.2 to 4.8 | 2.1 to 2.7 |
| Machines saturated, in every fifth second | 0 | 0 to 11 | 6 to 58 | 26 to 76 | 0 to 1 | 0 | **16 to 65** | 61 to 96 |
| Links of the median node | | 134 | 140 | 135 | 294 | | **478** | 476 |

† Generators were seconds late, or lost up to half of their time to their hosts, so these waits overstate the cluster's. **The runs on 120 machines say nothing about the gates.** The figures at the nodes do not depend on the generators' clocks.
At three days on 450 they were 0.6 s late at p99. The shares at five days include 25 s of draining. A second floor on 120 had a search p99 of 2,523 ms.

‡ Of the two large counts, 33,155 and 203,811 were never started, since the generator had too many under way.

**The limit** is the floor: a server that does no work, under the same requests on the same machines. It leaves out replication.
*Machine time* is the sum of the loop, log, background and network shares, each of the median machine, so it leaves out what the hosts took and the sampler. An operation takes 990 µs of it on 120, against the floor's 460. At three days on 450 it takes 1,210 against 500. That is **2.2 and 2.4 times the limit.** The median of busy time less the median that hosts took would give 1.8 on 120; use the first way. Varde's own threads took 350 to 520 µs of it.

| Loading the map | Seconds | Half of the machines were done | 90% | The last | The median machine idle |
| --- | --: | --: | --: | --: | --: |
| 120 machines | 105 | 98 | 102 | 104 | 44% |
| 450 machines | 47 | 43 | 45 | 47 | 67% |

### Why the last were last

The slowest tenth are the machines with most searches of over 25 ms.

| The median machine; the mean of the slowest tenth | 120: the day | 120: three failures | 450: the day | 450: 3 days |
| --- | --- | --- | --- | --- |
| Taken by its host, % | 12; 23 | 20; 25 | 3; 13 | 8; 17 |
| Requests a second | 641; 530 | 900; 1,042 | 149; 211 | 499; 662 |
| KB a second to peers | 1,053; 1,167 | 1,872; 2,680 | 243; 464 | 1,245; 2,881 |
| A sync, ms | 1.8; 3.6 | 3.8; 12.7 | 0.8; 1.8 | 1.8; 11.4 |

- **Under the day the last were slower machines.** They had shed only a sixth of their requests, and kept 178 leaders against 230.
- **Under more load they had more work, and then waited for each other.** At three days the median machine was a third idle, yet its mean search took 33 ms, against 0.7 at one day. We infer that it waited for saturated peers.
- **All but the largest towns have about 32 shards, whatever the cluster's size.** The busiest town takes 18% of the traffic. [spreading.md](spreading.md) goes on from here.
- **Relief fed the trouble.** On 450 machines, in about seven minutes and with the load, the log of the catalogue's leader named 12,000 moves, which is a part of those that it began. 2,889 were for a saturated leader and 2,091 for slow hosts. At five days, many errors named shards without a leader, though no node was stopped.
- **The catalogue is a second limit.** At five days, 13,198 steps of long edits got "shard 0 has too many writes waiting", and 10,085 ran out of time waiting for it. Its leader's background thread, which plans, took 27% of its core at one day.
- **Each step began from rest,** with a warm-up of 20 s in which all its long edits opened. That is harsher than a real morning, and part of the cause. At three days the backlog was shrinking when the run ended.
- **The office missed its 250 ms in every run.** On 450 machines at one day, a workspace took 199 ms at the median and a schema 174.

Under the three failures there were two power cuts, a pause and a partition. A history of 6,243 requests kept every promise, though 22% of them got no answer or were refused as unavailable.
The pinned snapshot did not change, and the locks of 91 cut-off wide commits were free within 5.4 s.

### One machine

`scripts/bench/ops_per_cpu.py` on an idle 32-core machine, in turn with the baseline 075b0de, both plain builds: 10,510, 11,678 and 11,925 operations a CPU-second, against 5,960, 6,217 and 7,338.

`scripts/bench/compare.py --only gates` with the tuned build, three cores each, on a quiet machine. One trial of 120 s at each rate, in two runs:

| | Passed | Missed (search p99, ms) |
| --- | --- | --- |
| Varde | 17,000 | 18,200 (28); 20,600 (1,262); 22,100 (614); 23,800 (5,833) |
| PostGIS | 3,000, twice; 3,200 | 3,300 (12); 3,500 (36) |

That is **5.3 times** PostGIS. The trials that missed by most did 7,400 to 8,100 operations a CPU-second, so this machine was slower than the one above, or a longer run costs more.

## Finer cuts, and teams kept apart

450 one-core machines and 50 four-core generators, 200 million lean features in 31,472 shards, the plain build. It is 0.5.0 with [the new layout](spreading.md) and the clients' budget for resends.
1,000 machines cannot be had. One run of each, after a warm-up of 30 s. **None of 92,578 checked answers was wrong.** The visit cost 154 core-hours.

| | Floor, 3 days | 3 days | 0.5.0, 3 days, on other machines |
| --- | --: | --: | --: |
| Seconds | 15 | 125 | 45 |
| Operations failed | 0 | 2,028 | 49 |
| Requests sent again, % | 0 | 2.0 | 11 |
| Search p50; p99, ms | 2.3; 56 | 3.7; **1,278** † | 5.7; 12,583 |
| Fix p50; p99, ms | 4.4; 101 | 17; 2,163 † | 31; 15,073 |
| Computing, % of the median machine | 1 | 12 | 14 |
| Sending | 22 | 36 | 40 |
| Disk | 0 | 2 | 1 |
| Taken by its host | 2 | 3 | 8 |
| Idle, waiting for requests | 75 | 46 | 35 |
| Machine time for an operation, µs | 495, **the limit** | 1,072 | 1,210 |
| Mean search at its node, ms: the median machine; 90%; the last | | 3.4; 16; 572 | 33; 150; 831 |
| Mean write, likewise | | 15; 27; 334 | 49; 289; 1,826 |
| The most asked machine over the mean | | 2.2 to 3.3 | 3.2 to 4.8 |
| Machines saturated: in the first 20 s; afterwards | | 7 to 32; 0 to 8 | 16 to 65 |

† The hosts of half the generators took over 5% of their time, and one lost 52%. From second 25, only 0.7% of searches took over 25 ms at their nodes, while the generators still saw a p99 of up to 4.6 s. We infer that most of that was theirs.
The shares of this run include 25 s after its end, so they are up to a sixth too low. Under load the median machine was 55 to 66% busy.

The map loaded in 63 s. Half of the machines were done after 61 s, 90% after 62.

**Why the last were last.** The run began with the backlog of its warm-up, in which 9,000 long edits opened. After that, by machine and second:

| The machine was busy | Share of all such seconds, % | Its host took, % | Requests a second | KB a second to peers | Searches over 25 ms, % | Share of all slow searches, % |
| --- | --: | --: | --: | --: | --: | --: |
| Under 70% | 86 | 1 to 5 | 410 to 560 | 750 to 980 | 0.3 to 0.5 | 45 |
| 70 to 90% | 13 | 12 to 23 | 550 to 600 | 1,260 to 1,770 | 1 to 4 | 32 |
| Over 90% | 1 | 26 to 29 | 540 to 590 | 3,560 to 4,100 | 9 to 20 | 23 |

So **the last were slower machines more often than busier ones,** and they were also sending copies, which the planner had ordered to relieve them. Followers answered only 2% of searches.

## With stated loads, fair shares and the new block cache

`c36ec69d`, on another 450 machines with the same map. Their hosts took far more of their time, and took more as the visit went on, so **these columns cannot be compared with the last table,** and the first three hardly with each other.
The floor at three days had generators that were 8 s late, so **no run here passes or misses the gates.** At one day its search p99 was 47 ms, where the last visit's was 25.
One run of each, in this order, after a warm-up of 40 s. No answer was wrong among the 145,818 that were checked in the first two runs of Varde and the last; we did not keep the third's count. The visit cost 265 core-hours.

| | Floor, 3 days | 3 days | 2 days | 3 days, again | The same seed on a new map, without routing by load |
| --- | --: | --: | --: | --: | --: |
| Seconds; generators | 15; 26 | 125; 26 | 65; 26 | 60; 46 | 60; 46 |
| Generators were late at p99 by, s | 8.2 | 10.1 | 0.04 | 2.9 | 6.2 |
| Operations failed | | 256,525, all but one never started | 11,391 | 2,312 | 1,212 |
| Requests sent again, % of operations | | 3.9 | **6.9** | 5.8 | 7.0 |
| Search p50; p99, ms | 4; 10,355 | 9; 11,010 | 7; **14,680** | 15; 8,520 | 21; 10,879 |
| Fix p50; p99, ms | 8; 11,010 | 38; 11,272 | 31; 18,350 | 63; 7,209 | 72; 8,913 |
| Computing, % of the median machine | 1 | 17 | 15 | 18 | 18 |
| Sending | 22 | 43 | 41 | 47 | 47 |
| Disk | 0 | 1 | 1 | 1 | 1 |
| Taken by its host: the median; 90% | 7; 37 | 8; 26 | 8; 27 | 16; 30 | 15; 38 |
| Idle, waiting for requests | 68 | 29 | 32 | 17 | 18 |
| Machine time for an operation, µs | 509, **the limit** | 1,355 | | 1,456 | 1,434 |
| Mean search at its node, ms: the median machine; 90%; the last | | 5.8; 28; 211 | 49; 346; 1,970 | 24; 120; 579 | 32; 139; 891 |
| Mean write, likewise | | 26; 76; 644 | 59; 438; 6,891 | 48; 159; 1,039 | 48; 192; 2,210 |
| Searches a second at the median follower | | 74 | 65 | 107 | 75 |
| The most asked machine over the mean | | 2.3 to 3.4 | | 2.1 to 2.9 | 2.2 to 3.2 |
| Machines saturated, in every fifth second | | 0 to 85 | | 38 to 117 | 47 to 103 |

The map loaded in 69 s. Half of the machines were done after 66 s, and 90% after 68.

- **The median machine is now what is short.** At three days it has under a third to spare, and a host that takes a quarter of a machine saturates it. That is 2.7 to 2.9 times the limit, and over two thirds of it is sending. Spreading cannot mend that: it needs fewer packets.
- **The last were again slower machines.** In the first run the hosts of the slowest tenth took 19% against 8, and those machines had fewer requests than the median.
- **Two days did worse than three, from generators that were on time.** There were 94,000 conflicts, shards without leaders, and a median machine that mostly waited for others. We did not find the cause. It may be a village among the busiest towns, or the 9,000 long edits that the run before had left.
- **One node crashed** near the end of that run, from [a bug of 0.5.0](bugs/search-of-a-replica-that-had-gone.md). It stayed down in the next.
- **Every run begins behind,** after 9,000 long edits have opened in its warm-up.

## The day on 120, with teams apart

`224c3d36` on 120 one-core machines with 28 three-core generators, 200 million lean features in 24,515 shards. The long edits opened first, and the load then rose for 10 s. One run of each, in this order, with one seed.
Every floor's generators were over 5 ms late, so **none of these passes or misses the gates.** None of 128,431 checked answers was wrong, and no operation failed. The visit cost 60 core-hours.

| | Straight after the load | No tidying | Moves as usual | No copies | Floor, last |
| --- | --: | --: | --: | --: | --: |
| Seconds | 65 | 65 | 65 | 65 | 15 |
| Search p50; p99, ms | 6.3; 252 | 5.9; 112 | 4.7; 170 | 5.1; 182 | 3.3; 60 |
| ... p99 of the best generator; the worst | 188; 430 | 72; 295 | 59; 1,343 | 94; 2,130 | 41; 242 |
| Fix p50; p99, ms | 34; 455 | 33; 256 | 27; 303 | 29; 360 | 6.9; 108 |
| Requests sent again, % of operations | 0.8 | 0.02 | 0.06 | 0.14 | 0 |
| Machine time for an operation, µs | 1,086 | 1,001 | 1,024 | 1,015 | 592, **the limit** |
| Taken by its host, %: the median machine; 90%; the last | 10; 31; 53 | 9; 25; 52 | 8; 23; 55 | 9; 27; 60 | 9; 29; 60 |
| Mean search at its node, ms, likewise | 4.6; 20; 60 | 2.5; 7.7; 27 | 2.1; 5.6; 27 | 2.8; 11; 106 | |
| Machines saturated, in every fifth second | 1 to 10 | 0 to 5 | 0 to 3 | 0 to 5 | 0 to 1 |
| A new workspace of the office: p50; p99, ms | 1,130; 4,030 | 336; 1,851 | 373; 1,393 | 541; 5,177 | |

An earlier floor took 520 µs, so Varde is at **1.7 to 2.1 times the limit.** In the first run the median machine was computing for 19% of the time, sending for 42, on disk for 2 and idle for 27.
**The last were slower machines.** The hosts of the slowest tenth took 21 to 30% of their time, and they had fewer requests than the median. [the-day-on-120.md](the-day-on-120.md) has the rest.

## Three days on 450, with readers and ten peers

`25d791c3` on 450 one-core machines with 48 six-core generators, 200 million lean features. One run of each, in this order. The last two left out the eight generators whose hosts had taken most.
The villages' seed was picked for being hard: its busiest towns are the 392nd and then the 670th largest of 1,000. About one ranking in twenty is as hard as the second. The visit cost 261 core-hours.

| | Villages, no readers yet | Cities | Floor | Villages, with 27,823 readers |
| --- | --: | --: | --: | --: |
| Seconds | 70 | 60 | 15 | 60 |
| Search p50; p99, ms | 45; 58,720 | 3.7; **3,604** | 2.8; 69 | 20; **36,176** |
| ... p99 of the best generator; about the median; the worst | 54,002; 59,245; 61,866 | 34; 40; 13,631 | 20; 24; 143 | 32,506; 36,700; 39,846 |
| Fix p50; p99, ms | 125; 59,769 | 20; 4,719 | 5.6; 128 | 76; 43,516 |
| Generators were late at p99 by, ms | 10,093 | 1,458 | 3.8 | 9,437 |
| Operations failed | 2,075,619 | 0 | 0 | 235,566 |
| Requests sent again, % of operations | 17 | 0.17 | 0 | 12 |
| Fixes that met a conflict | 191,510 | 1,527 | | 181,453 |
| **Wrong answers,** of those checked | **35** of 61,992 | **7** of 54,799 | | **173** of 47,885 |
| Computing, % of the median machine | 16 | 15 | | 18 |
| Sending | 45 | 39 | | 49 |
| Disk | 1 | 2 | | 1 |
| Taken by its host: the median; 90% | 12; 22 | 4; 15 | 3; 21 | 15; 22 |
| Idle, waiting for requests | 26 | 39 | | 17 |
| Machine time for an operation, µs | 1,590 | 1,197 | 588, **the limit** | 1,504 |
| Mean search at its node, ms: the median machine; 90%; the last | 84; 812; 3,882 | 1.3; 2.5; 15 | | 70; 394; 2,506 |
| Mean write, likewise | 140; 790; 6,256 | 14; 19; 37 | | 137; 540; 1,884 |
| The most asked machine over the mean | 2.0 to 9.3 | 1.9 to 2.6 | | 1.8 to 3.4 |
| Machines saturated, in every fifth second | 43 to 111 | 0 to 2 | | 6 to 182 |

The map loaded in 46 s. Half of the machines were done after 44 s, and 90% after 46. A first floor, from all generators, had a p99 of 307 ms and late generators.

- **Under cities the cluster had room,** at 2.0 times the limit, and 0.6% of the median node's searches took over 25 ms. One starved generator decided the pooled p99, and most resends were connections that timed out. That run was not repeated without it.
- **The last were slower machines** there: the hosts of the slowest tenth took 17% of their time, against 4.
- **A village overloads the whole cluster, with readers too.** Under the larger one they cut the saturated machines from 43-86 to 6-39. Under the smaller one the median machine itself rose to 93%, and we have not found what it was doing.
  Readers take no fixes, and each of that village's 14 or so leaders gets 300 a second, on features that others are changing. The map also gained 384 shards meanwhile, and some had six voters and no leader.
- **The wrong answers.** We read 14 of the 215, and the histories of nine. In those nine a long edit had put a colleague's field back, after two reshaped roads were taken for an exchange of ground. One of the others lacked a landed shape.
  The records were too large to fetch, so the rest are unexamined. On three nodes, mending the merge took 93 such answers to none with one edit at a time, but only 47 to 38 with ten.
  Those look like rival shapes that were answered with "mine", which is not confirmed. They went when the generator stopped laying roads along their neighbours.
- **Readers came about six minutes after the load,** since the cutter sampled eight shards at a time. It now samples one for each four hosts.

## The day, the three failures and a lost zone on 120, with swamped leaders spared

`7edfab61`, the plain build, on 120 one-core machines with 21 four-core generators, after three starved ones were dropped. 200 million lean features. One run of each, in this order.
The floor's generators were 7.5 ms late, so **none of these passes or misses the gates.** No operation failed, and none of 137,892 checked answers was wrong. The visit cost 68 core-hours.

| | Floor | The day, with the office | The three failures | A zone lost after 17 s |
| --- | --: | --: | --: | --: |
| Seconds | 20 | 125 | 90 | 240 |
| Search p50; p99, ms | 2.7; 73 | 3.1; **2,327** | 7.9; 188 | 5.3; 418 |
| Fix p50; p99, ms | 5.4; 124 | 20; 3,867 | 42; 377 | 40; 565 |
| Requests sent again, % of operations | | 0.77 | 0.23 | 0.85 |
| Computing, % of the median machine | | 17 | 23 | 22 |
| Sending | | 39 | 46 | 46 |
| Disk | | 2 | 1 | 1 |
| Taken by its host | 4 | 6 | 14 | 12 |
| Idle, waiting for requests | | 35 | 16 | 18 |
| Machine time for an operation, µs | 477, **the limit** | 1,006 | 896 | |
| Mean search at its node, ms: the median machine; 90%; the last | | 5.0; 12; 227 | 5.3; 11; 116 | 8.8; 16; 50 |
| Mean write, likewise | | 18; 29; 521 | 30; 45; 147 | 38; 53; 321 |

The map loaded in 76 s. Half of the machines were done after 73 s, and 90% after 75.

- **The day is at 2.1 times the limit. Its last had more work:** one change of towns put three machines at 100% for 25 s, since [that town had stayed on one team](huddled-towns.md). Most other seconds had a search p99 of 30 to 80 ms.
- **The three failures no longer collapse the cluster.** 0.5.0 had a p99 of 32 s, and 33,722 failures. There were two power cuts, a pause and a partition. `varde check` found every promise kept, and the locks of 13 cut-off wide commits were free within 1.9 s.
- **The lost zone** cost about 9 s with a p99 of 0.8 to 4.5 s, and each later change of towns up to 12 s of up to 5.8. After 222 s only 27% of the shards were whole again, where the schedule of eight minutes asks for 46. The rest took 40 s once the load had ended.
- **The office** had a p99 of 0.5 to 5.2 s, by request.

## Three days on 450, with towns really spread

`e9b19a6c`, the **tuned** build, on 450 one-core machines, with 200 million lean features. One run of each, in this order. Of 48 six-core generators, the first two runs used 37, and the others 31.
The first floor's generators were on time, so its gates of 78 and 195 ms apply, and **the first run misses them.** The second floor sets none. None of 146,057 checked answers was wrong. The visit cost 267 core-hours.

| | Floor | Three days | Again, a new seed | Floor | Villages |
| --- | --: | --: | --: | --: | --: |
| Seconds | 15 | 100 | 100 | 15 | 60 |
| Search p50; p99, ms | 2.5; 39 | 5.1; **2,621** | 7.9; **6,947** | 3.3; 10,748 | 38; **30,409** |
| ... p99 of the best generator | 14 | 78 | 154 | 40 | 28,836 |
| Fix p50; p99, ms | 4.9; 71 | 31; 3,965 | 40; 7,668 | 6.6; 11,534 | 113; 49,283 |
| Generators were late at p99 by, ms | 2 | 926 | 6,095 | 9,437 | 10,093 |
| Operations failed | | 93,501, all never started | 111,569, all but 9 never started | | 626,609 |
| Requests sent again, % of operations | | 0.39 | 0.65 | | 15 |
| Fixes that met a conflict | | 9,370 | 40,610 | | 109,935 |
| Computing, % of the median machine | | 15 | 15 | 1 | 16 |
| Sending | | 45 | 46 | 27 | 49 |
| Disk | | 1 | 1 | 0 | 1 |
| Taken by its host: the median; 90% | 2 | 7; 21 | 10; 26 | 2 | 17; 30 |
| Idle, waiting for requests | | 29 | 26 | 66 | 17 |
| Machine time for an operation, µs | 552, **the limit** | 1,356 | 1,375 | 629 | 1,523 |
| Mean search at its node, ms: the median machine; 90%; the last | | 3.9; 11; 100 | 7.7; 16; 466 | | 62; 830; 7,620 |
| Mean write, likewise | | 24; 31; 135 | 34; 71; 931 | | 101; 636; 8,109 |
| Machines saturated, in every fifth second | | 2 to 43 | 2 to 81 | | 55 to 124 |

The map loaded in 103 s, of which 75 went to spreading the empty shards. Half of the machines were done after 100 s, and 90% after 101. No run of 16 shards then had more than two on one host.

- **It is at 2.2 to 2.5 times the limit, which is worse than the last visit's 2.0.** Sending rose from 39% to 45, and the tuned build did not lower the share of computing. The machines were others, and we did not separate the causes.
  Towns that are really spread should cost packets: no host then answers for two adjoining shards, and commits share fewer rounds. The readers were also being copied during the first run.
- **The last were generators, and slower machines.** In the first run 26 generators of 37 saw a search p99 of 78 to 91 ms, and two whose hosts took over a quarter of their time saw 14 and 19 s. One such generator also decided the second floor.
  The hosts of the slowest tenth of the servers took 22% of their time, and those had fewer requests than the median.
- **Villages still overload 450 machines.** The remedies that [held on 120](villages.md) did not hold here. The median machine was 87 to 89% busy from the first second, and a machine that is fully used loses a quarter to its host, so no copy had room.
  The second run began in that state too, and took 35 s to leave it.

**What stands in the way** is the median machine's sending: 45% of it against the floor's 27, with about 75% to be had. Spreading cannot mend that. The next thing to try is fewer crossing searches and shared rounds, at the price of some spreading.

## 0.6.0 on 120 machines

`783d1f08`, the plain build. Five later fixes concern only the merging of roads, references and joints. 120 one-core machines, and 18 four-core generators after seven starved ones were dropped. 200 million lean features.
One run of each, in this order. The first floor's generators were on time, so its gates of 55 and 137 ms apply, and **every run misses them.** A floor after the day had late generators, and a p99 of 83 ms. None of 500,806 checked answers was wrong. The visit cost about 250 core-hours.

| | Floor | The day, with the office | The three failures | 1.5 days | 2 days | A zone lost |
| --- | --: | --: | --: | --: | --: | --: |
| Seconds | 30 | 1,800 | 90 | 40 | 40 | 520 |
| Search p50; p99, ms | 1.6; 27 | 2.9; **203** | 10; 186 | 4.4; 61 | 44; **4,391** | 17; 786 |
| ... p99 of the best generator; the median; the worst | 12; 14; 72 | 31; 41; 9,044 | 121; 125; 4,588 | 53; 55; 90 | 3,375; 3,965; 5,571 | 688; 737; 1,180 |
| Fix p50; p99, ms | 3.2; 50 | 17; 328 | 47; 332 | 32; 137 | 133; 2,949 | 73; 1,130 |
| Requests sent again | 0 | 2,957 | 7,827 | 1,385 | 430,003 | 378,421 |
| Computing, % of the median machine | 1 | 17 | 24 | 22 | 24 | 24 |
| Sending | 25 | 38 | 47 | 46 | 49 | 48 |
| Disk | 0 | 2 | 1 | 1 | 1 | 1 |
| Taken by its host: the median; 90% | 3; 11 | 5; 9 | 15; 18 | 8; 12 | 23; 27 | 18; 20 |
| Idle, waiting for requests | 70 | 37 | 12 | 22 | 3 | 9 |
| Machine time for an operation, µs | 462, **the limit** | 986 | 931 | 808 | 644 | 856 |
| Mean search at its node, ms: the median machine; 90%; the last | | 1.1; 1.4; 2.5 | 7.5; 12; 209 | 2.7; 4.1; 7.5 | 28; 50; 81 | 15; 23; 34 |
| Mean write, likewise | | 13; 15; 17 | 31; 41; 113 | 25; 27; 35 | 92; 142; 187 | 58; 81; 133 |

The map loaded in 87 s. Half of the machines were done after 84 s, and 90% after 85.

- **The day is at 2.1 times the limit. Its last were generators.** No server's mean search took over 2.5 ms, and 0.4% of the median one's took over 25. The generator whose host took a third of its time saw a p99 of 9 s, and the median one 41 ms.
  One and a half days, when no generator was starved, missed the gates by only 6 ms and under 1. We infer that the day would pass from sound generators, but no run shows it.
- **It breaks between one and a half days and two,** everywhere at once: 69 to 105 machines were saturated, and the most asked had under twice the mean. Of a full machine, half goes to sending and a quarter to its host. Nothing failed, and no node was taken for dead.
- **The three failures** leave the median machine 12% idle, and every generator then sees over twice the gate. What stands in the way is that machine's sending, as under two days.
- **A lost zone** asks one and a half days of each machine that is left, and the copies besides. Most seconds had a search p99 of 100 to 400 ms, and some spells 2 to 10 s. The rebuilding kept its schedule: 49% of the features were whole 151 s after the loss, 78% after 289 and 99% after 519, of which 20 were the grace.
- **The office** had a p99 of 195 to 926 ms, by request, and missed its 250 in seven of nine. A schema waits for every host.

## 0.6.0 on 450 machines

`783d1f08`, the tuned build, with 31 of 48 six-core generators. A request for over 500 machines had been refused earlier, so we did not ask for 1,000. One run of each, in this order, with standing readers in place.
The floor's generators were 9 s late, so **no run here passes or misses the gates.** None of 123,634 checked answers was wrong. The visit cost about 225 core-hours.

| | Floor, 3 days | Three days | Five days | Three days, villages |
| --- | --: | --: | --: | --: |
| Seconds | 20 | 125 | 45 | 60 |
| Search p50; p99, ms | 3.2; 10,486 | 3.4; 487 | † | 3.6; 356 |
| ... p99 of the best generator; the median; the worst | 12; 20; 14,156 | 26; 60; 7,799 | † | 41; 45; 6,685 |
| Fix p50; p99, ms | 6.1; 11,141 | 14; 901 | † | 17; 836 |
| Operations failed | | 0 | **Thousands** † | 0 |
| Requests sent again | | 13,687 | **Over 1.4 million** | 8,020 |
| Computing, % of the median machine | 1 | 12 | 17 | 13 |
| Sending | 22 | 37 | 53 | 40 |
| Disk | 0 | 2 | 1 | 2 |
| Taken by its host: the median; 90% | 2; 17 | 3; 10 | 22; 25 | 3; 10 |
| Idle, waiting for requests | 74 | 44 | 7 | 41 |
| Machine time for an operation, µs | 502, **the limit** | 1,107 | 935 | 1,194 |
| Mean search at its node, ms: the median machine; 90%; the last | | 1.0; 1.6; 9.6 | 62; 260; 3,296 | 1.7; 4.7; 24 |
| Mean write, likewise | | 9; 14; 23 | 154; 461; 5,789 | 13; 24; 89 |
| The most asked machine over the mean | | 2.1 to 2.7 | 1.8 to 2.2 | 1.9 to 3.5 |
| Machines saturated, in every fifth second | | 0 to 5 | 57 to 287 | 0 to 4 |

† Those lines of the report were cut off before we read them, and were not kept. 7,697 writes had an unknown outcome.

The map loaded in about 110 s. Half of the machines were done after 103 s, and 90% after 107.

- **Three days are at 2.2 times the limit,** with 0.05% of requests sent again. Most of those were connections that timed out. The last were generators, and then slower machines: the hosts of the slowest tenth took 11% of their time, against 3.
- **The villages' seed no longer collapsed the cluster.** We do not know which difference did it. These hosts took less, the readers had been placed before the runs, the five days had split 500 more shards, and [the planner and the choice of copies](dead-followers.md) have changed.
- **Five days use up the median machine.** Most of the failures that we read named one team, whose shards were left without a leader, some of them in the middle of a move.
- **What stands in the way of twice the limit** is 15 points of sending beyond the floor's and 11 of computing, in a flat profile. What stands in the way of a verdict on the gates is a generator that no host starves.

## Five days on 1,000 simulated nodes

`varde-scale day --nodes 1000 --rate 340000 --seconds 5 --shift-seconds 3` at `783d1f08`, with two seeds where five are asked, since each takes 40 minutes. The second stored a quarter as many features.
The load begins at once, no standing readers had been placed, and no answer is checked. **Both miss the target** of no backlog, and of 2.1 times the mean at the most asked node.

| The first busiest town | Search p50; p99, ms | Fix p50; p99, ms | Failed | Median machine busy, % | Machines saturated | The most asked over the mean, by the second |
| --- | --- | --- | --: | --- | --- | --- |
| The 646th by size, on 57 nodes | 1.8; 4,981 | 8; 12,452 | 495 | 42 to 51 | 35 to 100 | 5.2, 6.1, 6.9, 8.5, 10.4 |
| The 27th, on 413 nodes | 2.0; 901 | 15; 3,113 | 311 | 56 to 62 | 13 to 52 | 3.6, 4.5, 3.6, 2.4, 2.0 |

With 76,000 standing readers placed first (`--settle 150`), the first seed had a search p99 of 1,688 ms over four seconds, 23 to 49 saturated machines and 545 failures.
The median machine has room, so a few busy hosts still decide at this size.
