# What stands between the mix and ten times PostGIS

The gated rate is 6.5 times PostGIS's, so an operation would have to cost 35% less. **Nothing that was tried here gained anything, and none of it was kept.**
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

## 0.6.0 costs more than 0.5.0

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
- The long searches are probably those that [wait at a follower](villages.md) for a swamped leader's next grant: grants are 50 ms apart, and that wait ends 600 ms after the last. We did not trace one. Followers of clusters under five hosts no longer wait so, and others ask again after 100 ms. That has not been timed.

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

## What is left

- Rows that are stored as they are sent, so that a search copies runs of them. I estimate 7 µs of 85, less the cost of keeping such a copy.
- A node syncs its log 240 to 290 times a second, where rounds 7 ms apart need 143. [Sharing more of them](rounds.md#what-lost) costs fixes time.
- A handshake costs 4 ms where the system's OpenSSL prefers P-384. A client that connects for each box pays that every time.
- Each page that is read in a workspace widens its dependency by a commit in every shard of its box. That took 11 ms a page of 100, against 1.2 on the live map.
