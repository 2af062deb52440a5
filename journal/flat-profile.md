# What stands between the mix and ten times PostGIS

The gated rate is 6.4 times PostGIS's, so an operation would have to cost 36% less. **Nothing in [the table of trials](#what-was-tried) gained anything, and none of it was kept.**
All figures are from 32-vCPU AMD EPYC virtual machines. No checked answer was wrong.

## Where the time goes

The plain build, three nodes of one thread and 3 million features, at 20,000 a second with long edits. One profile of 20 s, at 122 µs an operation. The limit is 16 to 27 µs, by an independent study (by a model).

| | % |
| --- | --: |
| Sending replies, which on loopback includes receiving them and waking the generator | 19 |
| Finding and writing rows | 20 |
| The log's thread | 5 |
| Flushes and merges | 5 |
| Applying commits | 5 |
| Polling and sleeping | 3 |
| Finding the neighbours of redrawn roads | 1.5 |
| The rest, in which no step has over 3% | 41 |

None of our functions has over 2.1%. In a saturated tuned build, the kernel has 45%. A dependent cache miss takes 324 ns here, and 232 on huge pages.
Under overload the three loops were within ten points of each other in nearly every second, so balancing has little to give.

## What was tried

"Paired" clusters share cores, and their generators take turns every 0.1 s. Equal clusters then differ by up to 6% in a run, and by 1.5% over three.

| µs an operation | Without | With | |
| --- | --- | --- | --- |
| The tuned build, against the plain one | 97, 84, 86 | 81, 72, 73 | Paired. This is the 15% that releases have already |
| BOLT after it, by an instrumented profile | 81, 72, 73 | 80, 72, 79 | Paired. It took 19% off the taken branches |
| ... with its code on huge pages | The same | 80, 71, 73 | |
| Prefetching rows past the caches, so that they evict no code | 73, 76, 77, 90 | 75, 76, 76, 94 | Paired |
| Prefetching a file's dictionary while its rows are read | 3.8% in the writer | 4.0% | One profile each |
| Turns at least 0.3 ms apart, at 15,000 a second | 109, 124, 119, 126 | 112, 123, 119, 114 | In turn |
| ... at least 0.8 ms | The same | 115, 118, 117, 104 | It lengthened the search p99 in every run |
| Freed memory kept for 20 s instead of 2, for real clients | 411, 309, 263 | 443, 312, 253 | Paired |
| [Cells for the owner](any-thread-searches.md#on-quiet-cores) | 66, 79, 99 | 69, 81, 106 | Paired |

**Do not time several clusters side by side,** even on separate cores of an idle machine. Three at once cost 87 to 115 µs with no long edits, where one alone cost 87 to 97 with them, and none of them held 26,000 a second.

## 0.6.0 cost more than 0.5.0

Plain builds of `f164fdd2` and `7d4420a7` ran `scripts/bench/ops_per_cpu.py` in turn on an idle machine. No operation failed.

| | Operations per CPU-second | Search p99, ms | Fix p99, ms |
| --- | --- | --- | --- |
| 0.5.0 | 12,364; 12,296; 11,964 | 5.6; 5.6; 5.8 | 22; 21; 21 |
| 0.6.0 | 11,514; 10,301; 10,953 | 6.1; 7.5; 7.3 | 23; 22; 25 |

The median fell by 11%, and the ranges do not overlap.
It is not the generator: in three paired runs against one server, that of 0.5.0 gave 77, 99 and 124 µs, and the later one 77, 95 and 123.

A second comparison, with `5a4ae009`, was made in the same way. No operation failed. **The gap is there without long edits too.**

| | Operations per CPU-second | Search p99, ms | Search p99.9, ms | The longest search, ms |
| --- | --- | --- | --- | --- |
| 0.5.0 | 13,338; 13,300; 11,504 | 4.2; 4.4; 5.2 | 6; 7; 7 | 16; 15; 24 |
| 0.6.0 | 11,755; 11,798; 11,540 | 6.0; 5.5; 9.9 | 28; 23; 39 | 549; 52; 582 |
| 0.5.0, no long edits | 14,881; 14,165; 13,123 | 3.8; 4.4; 4.5 | 6; 6; 6 | 14; 13; 19 |
| 0.6.0, no long edits | 12,419; 12,149; 12,726 | 5.1; 7.2; 5.2 | 28; 37; 29 | 582; 75; 93 |

### Side by side

Both ran at once under `perf` on a busy machine, each with its own generator. Of 0.5.0, the 123 files with nearly all of its time were compiled at `-O2`, and the rest at `-O1`. One run each.

| µs for each read, or at the fixed rate for each operation | 0.5.0 | 0.6.0 | Reads at followers | The machine |
| --- | --: | --: | --- | --- |
| 4,000 a second, long edits, a million features | 227 | 224 | 13%; 33% | Overloaded |
| Closed loop, no long edits, a million | 135 | 139 | 21%; 23% | Overloaded |
| Closed loop, long edits, 3 million | 197 | 224 | 22%; 31% | Overloaded. Edits were still opening on 0.6.0 |
| The same | 104 | 110 | 12%; 12% | Busy |
| Closed loop, no long edits, 3 million | 76 | 80 | 3%; 8% | Partly idle |

**This explains about half of the gap, and no single cause has the rest.**

- The compiler's flags and the allocator's settings are the same. In the last two runs, syncs and turns for each operation were within 8%, and page faults within 18%.
- Recognising pieces takes 3.3% with long edits, of which `neighbours_among` has 2.3. Without them it takes 0.4%.
- In the last run more searches went to followers, and the cache missed 35% more often.
- Nothing else that is new on the path of a search or a fix has over 0.3%.
- The long searches are probably those that [wait at a follower](villages.md) for a swamped leader's next grant: grants are 50 ms apart, and that wait ends 600 ms after the last. We did not trace one. Followers of clusters under five hosts no longer wait so, and others ask again after 100 ms. That is [timed below](#the-gap-at-the-end).

| Tried, and not kept | Without | With |
| --- | --- | --- |
| A sorted list of a feature's vertices, in place of its index of edges | 1.09% in `neighbours_among` | 1.08% |
| Among three nodes, no searches by load for a copy that is 70% busy | 72.9 µs, with 3.3% of reads at followers | 73.2, with 2.9% |

Instructions and allocations were not counted.

## Busy voters swapped their searches

The [relief of a swamped leader](villages.md) came after the figures above. It gives most searches to copies however busy they are, from a load of 88%. Near the gated rate all three nodes have that, so each passed its searches to the others.
Where a shard has no standing readers, it now also needs a leader whose replies take over 10 ms. In turn, in a closed loop on a million features:

| | Reads at followers | Search p99, ms | µs an operation |
| --- | --: | --- | --- |
| Before that relief | 6% | 4.0, 6.7, 7.2 | 55, 75, 78 |
| With it | 41% | 17, 22, 16 | 76, 86, 77 |
| With this condition | 7% | 6.9, 7.1, 6.7 | 77, 81, 77 |

Three nodes that were overloaded for long still swapped searches. So the relief is now off where every node has every shard, and copies there take searches only if they have room or are quicker.
A node knows that from the catalogue. A client assumes it while it has heard of at most three addresses, so one that enters through a fourth, or has five replicas on five nodes, still swaps.
A test shows the client's choice. The gated rate with these conditions was not measured.

## The gap at the end

These machines have no hardware counters, so instructions and cycles could not be counted. With all of 0.5.0 compiled at `-O2`, profiles by the clock gave these, before any further change. One run each, in a closed loop with long edits and 3 million features:

| µs for each read | 0.5.0 | 0.6.0 | Of which `neighbours_among` |
| --- | --: | --: | --: |
| Both at once on three cores, after 20 s | 104.6 | 107.0 | 1.3 |
| In turn on five cores, from the start, while the edits open | 93.5 | 94.0 | 2.2 |

So most of the gap had already gone. The likely cause is the end of the swapped searches, but that change was not timed by itself. The generator's searches and fixes have not changed.
What remains is the recognising of pieces, mostly while the 880 edits open. On three crowded cores a tenth of them opened after the warm-up, in the measured time.

| While the edits open, side by side, once | Without | With |
| --- | --: | --: |
| Kept: skip a feature whose box holds no other's new vertex, look through few edges without an index, and start a search at the lowest level that fits one node. Relative time in `neighbours_among` | 565 | 363 |
| Dropped: keep the sizes of an extent's boxes, and branch around the comparison of pairs. Relative time in `extend` | 125 | 199 |

The first is worth under 1% of the mix, which no comparison of whole runs can show. Plain builds, in turn on an idle machine:

| | Operations per CPU-second | Search p99.9, ms |
| --- | --- | --- |
| 0.5.0 | 12,132; 10,615; 12,622; 11,913 | 6.7; 7.9; 6.7; 7.0 |
| `5d613f06` | 10,847; 10,514; 12,041; 12,039 | 12.5; 10.0; 8.6; 8.5 |
| 0.5.0 | 12,206; 11,565; 11,578; 11,143; 11,906; 11,772 | 6.9; 7.1; 7.2; 7.2; 7.4; 7.0 |
| `783d1f08` | 10,090; 12,536; 11,937; 12,299; 11,247; 10,077 | 10.9; 7.9; 8.3; 7.9; 9.5; 10.9 |
| The baseline, `075b0de` | 6,246; 5,350; 6,202 | 40; 42; 33 |
| `783d1f08` | 12,160; 10,830; 10,838 | 8.5; 9.5; 9.7 |

Over the ten pairs with 0.5.0 the mean is 3% lower, and 0.6.0 was ahead in four. **That it costs no more is not shown.** Its slow runs are not explained: one had 17% of its reads at followers against the usual 5 to 8%, but another had 7%.
The long searches have gone: the longest took 29 ms, against 582.

## No trial with TLS passed

The tuned `783d1f08` failed at 20,000, 18,700 and 16,400 a second, one after the other on one cluster. An operation cost 145 to 153 µs, against 105 to 109 without TLS, so 20,000 is all that three cores can do.
That does not explain 16,400, where 22 seconds were outside the gates and the first was the worst. The generator ran 1.3 to 9.8 s late, which a backlog also causes. Its [handshakes at a start](handshakes.md#a-clients-own-handshakes) are a suspect, but it was not sampled.
PostGIS also failed at 3,200 there, while the host took 3% of the time.
A new cluster at 16,400, beside overloaded neighbours, had p99s of 38 and 50 ms at 141 µs. Its generator was on time, and its 49 slow seconds lay all over the run. So handshakes at the start are not the whole cause.

A search for the limit without TLS on a machine with overloaded neighbours was stopped after 50 s. By then both systems were far outside the gates, at 22,000 and 3,400.

## What is left

- Rows that are stored as they are sent, so that a search copies runs of them. I estimate 7 µs of 85, less the cost of keeping such a copy.
- A node syncs its log 240 to 290 times a second, where rounds 7 ms apart need 143. [Sharing more of them](rounds.md#what-lost) costs fixes time.
- A handshake costs 4 ms where the system's OpenSSL prefers P-384. A client that connects for each box pays that every time.
- Each page that is read in a workspace widens its dependency by a commit in every shard of its box. That took 11 ms a page of 100, against 1.2 on the live map.
  Depending on pages before they are read would spare those commits, but refuse edits over what nobody has seen. It was not tried.
- With four threads an operation costs 159 to 184 µs at saturation, against 83 to 109 with one. Those nodes had 219 to 272 shards against 25, and synced four times as often.
