# The day through its failures, on separate machines

[scale.md](../docs/reference/scale.md) has the rows and their figures. All runs are of the plain release build, and single unless it says otherwise.

## First on one machine

`fleet.py` on 24 nodes that shared ten cores of a busy machine, with data in memory: 4 million features in 1,000 shards, 11,000 empty shards beside them, and 6,000 operations a second with the office.
No answer was wrong, no operation failed, and `varde check` found every promise kept.

| Load | Search p99, fix p99 (ms) | Microseconds an operation | After the change below |
| --- | --- | --: | --- |
| The day, 30 s; after the change 125 s | 6.0, 8.6. The slowest of 24 schemas took 459 | 426 | 3.9, 6.2; 407; every gate passed |
| ... and `varde check`, 30 s | 6.1, 10.9 | 740 | 4.9, 8.5; 598 |
| ... the hot city and a pin instead, 30 s | 5.6, 7.5 | 418 | |
| All three failures, two kills and a freeze, 65 s | 9.2, 15.5. Locks were free within 2.2 s. The office waited up to 3.7 s | 682 | |
| Half the day from plain clients, 20 s | | | 6.7, 10.1; 890 |

Finding the next key of a box took 6% of all processor time, and 17% beside `varde check`: the planner bounds every shard, and a wide request counts its shards.
Both nearly always ask from inside the box, which now takes two comparisons. Random cuts made the planner's share larger than a real map's. The office and the pin did not stand out in any profile.

**The 2.5 cores on nine nodes with 14,081 shards** are the moves. At 2,000 operations a second the cluster took 1.0 to 1.1 cores in four runs without moves, and 3.0 and 3.1 in two with about 300 copies to a node in 20 s.
Each move makes its hosts walk all their 4,700 replicas: for the log's budget (12%), for reports (7%), and for teams, preferred followers and waiting replicas (9%).
Both of those runs were of the build before the change, and three of the four after it. We do not know whether that is why their shards were still moving.

## The question for 120 machines

0.3.0 collapsed on 120 one-core machines under the day, the hot city, a pin and `varde check`, from the first second and before any fault.
Since then wide requests ask hosts instead of shards, and an operation takes fewer packets. One machine cannot say whether that is enough: the load needs about 80 cores
where a packet costs what it does on those machines, and a canvass of 120 hosts costs nothing like one of nine.

**With 200 million features on 120 machines, is the day with the office inside the gates with the median machine under half busy? Does it hold through the three failures
and the loss of a zone? If not, what do the busiest machines spend their time on?** 120 is the brief's own size, so no smaller cluster answers it.

**No.** Nothing was wrong, but the machines are too small for the load. The visit cost 109 core-hours.

| Share of a machine under the day, % | Two ordinary ones | The catalogue's leader |
| --- | --: | --: |
| The network's tunnel | 28, 26 | 24 |
| The loop, in Varde and its libraries | 20, 18 | 27 |
| The loop, in the kernel | 8, 6 | 8 |
| The log and the virtual disk | 5, 4 | 3 |
| The planner | | 12 |
| Idle | 29, 40 | 17 |

The floor alone takes 32%. Varde's own profile is flat: no function has over 0.6% of a machine. As packets rise, so does the time that the machines' hosts take: 5% under the day, 20% under the three failures and 27% under plain clients.

- **The tail is the change of towns.** The day's median second had a search p99 of 40 to 55 ms, and 106 and 129 ms in the ten seconds after each change. The first eight seconds, after a cold warm-up of 20 s, had up to 4 s.
- **The three failures collapsed before any fault,** as in 0.3.0. We had blamed `varde check` and wide requests, and those are cheap now. But half the day and half the hot city already take 67%, as the whole day does. So a commit of the hot city costs about 2.7 operations of the mix.
- **A zone.** At half the day a sound generator saw a p99 of 7 to 17 ms, then 1.3 to 2.9 s for 5 s after the cut, up to 1.1 s again from 15 to 23 s, and 70 to 300 ms during the rebuilding. A change of towns in the midst of that cost 0.7 to 5 s for 20 s.
  Only 100 to 130 copies a second took the machines from 50 to 82% busy, while their loops reported 60%. So repair overrates what is spare.

### What went wrong in the harness

- A city-wide edit kept its generator running past the end again, in both runs of the failures. We had bounded its landing, but it was still reading the capital's roads, page by page. Without its record **no answer of the mix in those two runs could be checked.**
- The office took a conflict listing's `upTo` for a snapshot, so it failed at every real clash. No earlier run had been large enough to have one.
- One generator of 14 lost so much time to its host that the first floor had a p99 of 12 s. We gave it back. Another then starved, and spoilt two later floors (124 ms and 4.3 s). It also raised the p99 of the last three runs:
  the other twelve saw 67 to 73 ms under half the failures, where all thirteen saw 115. A floor with late generators now sets no gates, and starved ones are named.

## The question for 21 machines

On 120 machines the day took two thirds of each, and only a third of that was Varde's own code. The rest is paid by the packet and by the sync, which loopback does not show.
**At the same load a machine, do longer gaps between rounds of replication, or between turns of the loop, free enough of it to carry the hot city?** 21 is the fewest that places shards as 120 do.
Then 120 again for one run, since the mix's answers under the three failures went unchecked there.

`TRIAL` lets settings take turns every 10 s within one run. 35 million features on 21 machines of a faster kind, with four fifths of their share of the day and the hot city, and fixed towns. Three turns each, without their first 2 s. The p99 is the median second's.

| Least gap | Machines busy, % | Writes of a log a second | Search p50; p99 (ms) | Fix p50; p99 |
| --- | --- | --: | --- | --- |
| Today's, about 2 ms at this load | 62.7, 62.3, 58.9 | 346 | 2.0 to 2.5; 14, 23, 12 | 8 to 9; 33, 40, 28 |
| 40 ms between rounds (23 once four commits wait) | 52.1, 54.6, 53.1 | 155 | 1.8 to 2.3; 11, 12, 14 | 13 to 14; 41, 40, 45 |
| 2 ms between turns | 56.7, 58.0, 58.4 | 258 | 3.4 to 4.0; 15, 17, 17 | 14 to 16; 36, 37, 37 |
| Both | 55.0, 52.7, 53.5 | 145 | 3.5 to 3.7; 15, 15, 15 | 20; 47, 47, 49 |

**Longer rounds free 13% of what the machines use,** and cost a fix 8 ms at p99. Gaps between turns lost again. Neither is in the product: a fixed 40 ms would break the gate of 25 ms wherever that can be met.
The pacer goes by the loop's share, which read 0.4 on machines that were 61% busy. The next thing to try is a gap that grows with `Vitals::lag` as well, so that only a machine that is short of time pays.

These machines carried more of the load than the 120 did, at less cost. That may be their processors, their number, or the changes since. So the second run on 120 asks again, with checked answers: **do the day and the three failures still miss?**

**That borrowing of 120 machines was cut off, and its results are lost.** It cost about 95 core-hours by the budget's difference, and the machines were idle for part of that.

## A gap that grows on a machine short of time

The gap now also goes by the processor's idle time, and by how long rounds take. A round asked its second follower after a fixed 8 ms, so we also suspect that a slow machine pays for a third sync just when it has least time.
**On 21 machines, does the rule free what a fixed gap does? What does the longer wait for the second follower add? Which packets are left?** Loopback cannot say, since its rounds are quick.

The trial's switches are in `8d26289a`. 35 million features, with the whole share of the day and the hot city, and fixed towns. Settings took turns every 8 s, three turns each, and the p99 is the median second's.
The machines' hosts got busier as the run went on, and took 17% of two generators' time. None of 7,076 answers was wrong. It cost 3 core-hours.

| Setting | Machines busy, % | Writes of a log a second | Search p99 (ms) | Fix p50; p99 |
| --- | --- | --- | --- | --- |
| As before | 68.4, 72.2, 70.9 | 342, 305, 306 | 20, 30, 28 | 10 to 13; 42, 56, 48 |
| The rule | 62.1, 61.7, 63.1 | 188, 197, 149 | 23, 58, 24 | 18 to 19; 60, 117, 61 |
| The rule, and searches spill to followers only from 10 ms | 62.2, 62.6, 61.7 | 197, 181, 181 | 20, 30, 38 | 14 to 22; 55, 60, 79 |
| Always 30 ms, with the second follower after 8 | 55.9, 55.8, 61.6 | 83, 78, 84 | 15, 25, 48 | 24 to 32; 53, 65, 99 |
| Always 30 ms, and as long for the second follower | 54.1, 56.6, 57.8 | 74, 75, 76 | 12, 18, 28 | 24 to 28; 49, 56, 68 |

**The rule frees 12% of what the machines use, and the full gap 20%.** Both buy room and not latency: fixes got slower in every row. The rule eases off as the machine gains time, so it reaches the last row only under more load.
We kept it for that reason, with the longer wait, which saves 8% of the syncs by itself. Spilling later gained nothing, since only 5% of requests went to followers.

Afterwards we moved the rule's start from rounds of 1 ms to 2, and from 40% busy to 45, and made it twice as steep. That keeps it further from quiet machines, and was not timed by itself. Median rounds here took 2 to 8 ms.

The capture of packets came back empty, so the last question is open. The kernel's count of TCP segments is no substitute: it shows 22 for each request to the floor, which we put down to the tunnel's own.

## The four rows again

**With that gap, and repair paced by the whole machine's time, which of the four rows hold on 120 machines? Where one collapses, what share of its load holds?** Each is run for two or three minutes first, and the day for 30 only if it is near the gates.

The first rows ran `05fb516a`, with the fix of searches that outlive a split. The lost zone, the plain clients and the second run of the failures ran `caa648e2`, which has the mended gap and the [growing slice for reads](floods.md).
The visit cost 183 core-hours. About 17 of them were idle, between runs that we had not queued. We did not try 1,000 machines, since a row collapsed on 120.

| 120 machines | The first visit | This one |
| --- | --- | --- |
| The floor's gates, ms; median machine busy | 36, 91; 32% | 35, 88; 29% |
| The day: search and fix p99; busy; microseconds an operation | 73, 158; 67%; 392 | 30, 74; 54%; 344 |
| The three failures | Collapsed. At half the load 115, 197, with locks free in 1.7 to 3.3 s, a clean history and the mix unchecked | 115, 227 at the whole load, all checked |
| A lost zone | At half the day nothing failed, and search p99 was 455 | At the whole day nothing failed, and it was 248 |
| Half the day from plain clients | Collapsed | Collapsed. A quarter completes, outside the gates |

**We cannot say how much of that is the gap.** Many other changes lie between the visits, and the machines were others. The trial on 21 suggests about half of the 13 points.

**One neighbour inherits a dead node's leaders.** After the last power cut one machine held 113 elections in a second, and it and another were saturated for ten. A host has only about four peers, so at 73% busy none of them has room for its share.
We take that, and not the election, for the reason why a fault costs more than 2 s.

**Thirty minutes missed by 1 ms,** with a median second of 25 and 66 ms. The harness printed "inside", by gates of 39 and 97 from the void floor below. We go by the sound floor, from a quarter of an hour before the run.

**The growing slice shows no clear gain here:** 91 and 207 ms against 115 and 227, in single runs of different builds. The collapse had gone before it came.

**Repair may now be too gentle.** While a zone was being rebuilt, the median second had 41 and 111 ms, which is within twice the gates. But the cluster copied 6 shards a second, where the first visit had 100 to 130 at half the load.
That is 70 minutes for a zone. The slowest pace is a guess, and we had no run left to try a quicker one, or to time this pacing apart from the earlier slowing.
The bad seconds were the 9 after the cut, 7 at the next change of towns, 2 after the end of the grace and 3 at the return.

### What went wrong this time

- **The gap hurt a quiet machine,** which we had argued that it could not. On three one-core nodes at 21,000 a second, the loop's own queue made rounds slow enough: in two of eight seconds with the rule on, fix p99 was 36 and 37 ms, and no CPU was saved.
  Now the gap also needs `Vitals::lag`, as first planned, and ends at ten commits. The lag of the 21 machines was 3.9 ms in the middle, and over 2.2 in 95% of samples. Three samples on loopback had 0.4 to 0.8.
- **The new field in the heartbeat stalled upgrades from 0.3.0.** We sent it before the cluster had reached format 4. The simulator's machines had no overhead, so its check of early fields saw nothing. An independent tester (a model) found it within the hour.
- **A run of plain clients and a floor were void.** We started the generators again at once, and ten of eleven read the terms of the run before from its first generator, which was still leaving. Terms now go by a ticket.

## A zone on schedule, and plain clients

Since that visit, slow calls send no more packets, and searches in arrears are shed. Routed clients learn new leaders together, a lost zone is rebuilt to a schedule of 8 minutes, and the slices for reads have changed.
Each was tried on one machine, where a packet is nearly free or has a made-up price. The misses were on 120, and 21 separate machines did not show them.

**On 120 machines, is a zone rebuilt in about 8 minutes under the whole day, at what p99 and with what failures? Does half the day from plain clients still collapse? How long does each of the same seven faults cost?**
The day runs first, as the base. The floor runs from the same generators as the rows.

**The zone takes 9 minutes, with a far worse tail. Plain clients no longer collapse. The faults' cost is still open.** The build was `e0805ba6`, and the visit cost 84 core-hours.
The steps ran in the table's order without a restart. [scale.md](../docs/reference/scale.md) now has these rows in place of the last visit's.

| Search and fix p99 (ms); median machine busy | The last visit | This one |
| --- | --- | --- |
| The floor | 18, 32; 29% | 39, 72; 29% |
| The day, 125 s | 30, 74; 54%; 344 microseconds an operation | 42, 94; 56%; 359 |
| The three failures, 140 s | 115, 227; 73%, and 91, 207; 77% | 186, 438; 78% |
| ... locks free; requests of the history unanswered or unavailable | 2.7 s; 2% | 3.4 s; 4.5% |
| A quarter of the day from plain clients, 30 s | 51, 108; 48% | Not run |
| Half the day from plain clients | 30 s: 19,661, 18,350; 90%; 827 failed | 60 s: 147, 270; 68%; none failed |
| A lost zone | 150 s: 248, 504; 65%; none failed | 660 s: 1,327, 2,949; 83%; 4 failed |
| ... while rebuilding: copies a second; the others busy; the median second | 6; 71%; 41, 111 | 54; 85%; 162, 328 |

**These single runs cannot tell a slower build from noisier machines.** The floor's p99 doubled. We also kept all 14 generators, where the last visit's rows dropped the worst. One lost 51% of its time in the zone's run.
Plain clients improved in spite of that. Every other row got slower.

### The zone

| Seconds after the cut | 69 | 129 | 249 | 369 | 489 | 519 | 534 | 549 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Replicas missing, of 24,607 (`varde_replicas_missing`, read every 15 s) | 23,635 | 21,824 | 16,482 | 9,309 | 1,451 | 95 | 27 | 0 |

The cut cost 8 s beyond twice the gates, with a search p99 of up to 2.5 s. The return cost 9 s, with up to 1.4. By twice the last visit's gates, 602 of the 639 seconds from 3 s after the cut would be bad.

**The tail is the change of towns again, and it now lasts.** Nine changes fell within the rebuilding. The first cost 40 s with a search p99 of up to 12 s, where it had cost 7 s. The sixth cost 100 s with up to 25 s, through the seventh. None of the others passed 2.3 s.
Each time a few machines had hundreds of requests in progress, while the median search of the cluster took 14 to 18 ms. In the longer spell the same two were among the fullest for over a minute, so relief did not reach them in time.

Our guess is that at 85 to 89% busy no peer has room to take their load. We did not confirm it. Nor do we know the schedule's part: in the 38 s after the rebuilding the 80 machines were still 81% busy, with a median second of 90 and 200 ms.
We would next try to hold back the copies of a host in arrears, against a run with the old pace on the same machines.

### The faults

| Second | Fault | Seconds in a row beyond twice the gates | Worst search, fix p99 in them (ms) |
| --: | --- | --- | --- |
| 0 | None | 16 | 3,670, 3,408 |
| 50 | Power cut | 7 | 311, 598 |
| 65 | Pause | 5 | 315, 532 |
| 80 | Partition | 2 | 174, 373 |
| 95 | Power cut | 12, with a change of towns | 778, 1,180 |
| 110 | Pause | 2 | 174, 459 |
| 125 | Partition | None at first, then the run's last 11 | 236, 745 |

No fault came near the last visit's 2.6 s. But 39 of the 49 seconds before the first were beyond twice the gates too, so these are poor measures of recovery.
The bad start is new: the last visit's final run began at about 60 ms. Up to 18 machines were saturated in its worst seconds, and we did not find out why.

### What went wrong

- **The small run before borrowing collapsed.** Nine nodes on twelve shared cores, with data in memory, passed the day at 4,000 a second (2.2 and 4.1 ms). Under the three failures search p99 was 22 s, with nothing wrong or failed.
  That began as a full CI took the same cores, but also 2 s after we froze a node. Side by side on those cores, this build and `dd1cbe95` then both collapsed before the freeze: 60 and 61 s, with 85,305 and 78,942 operations failed.
  We put it down to the CI and borrowed. So the small failures step never passed, and that comparison could not have shown a regression.
- **The faults came 32 s late,** because we scheduled them in a call of their own after the step had begun. The seventh fell on the last second, so only six were measured.
- **The machines lacked the program's libraries.** Finding that out and copying them cost about 8 core-hours. `make dist` is the documented way.
