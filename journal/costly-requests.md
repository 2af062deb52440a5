# Costly filters and many receipts

## The problem

One legal request froze a healthy cluster. A commit with 10,000 filtered receipts silenced its nodes for 17 to 24 s, and a search with a
filter of 18,000 alternatives raised everybody's median from 2 to 426 ms for 114 s, long after its client had gone. Slices were counted in rows, whatever
a row cost, and a vote had no slices at all.

All figures are single runs of three one-thread nodes on a machine at a load average of about 30, beside a small search and a small insert every 10 ms.

| Request | Before, as reported at `5e22282` | Now: its answer | Now: a bystander's longest wait |
| --- | --- | --- | --- |
| 18,000 alternatives, 200,000 points | No reply | 200 in 0.23 s | 95 ms |
| One receipt with a list of 2,000, 200,000 changes | Nodes silent | 200 in 1.07 s | 14 ms |
| 10,000 filtered receipts of one wide box, 20,000 changes | Nodes silent for 17 to 24 s | 429 in 3.06 s | 17 ms |

Those changes were not measured one by one. The first row is the sets' work, and the last is the slices'. [The second round](#the-second-round) has each change's own gain.

## A meter

| Option | Why not, or why |
| --- | --- |
| Yield by itself at every `co_await` once a slice is spent | No path could forget it. But a vote is evaluated and proposed in one turn, across awaits that never suspend. Not built |
| Read the clock | Exact, but a seed would no longer replay, and in simulation work takes no time, so nothing would ever be sliced |
| Add up estimates | Chosen. A quarter of the seeds run with slices of 2 microseconds, so that ordinary commits take several |

At first each path had to add its own estimates, and there were three ways to slice. Now scans, look-ups, filters and conversions add to one tally for the
thread, and the simulator stops a host whose turn passes 25 ms of it. I considered having `Store::scan` demand a meter. A caller could still ignore that
meter, and conversions and filters would not be covered. The check only bites where a test has enough data, so `sim/tests/neighbours_test.cc` runs at 3 ms.

## Validation that yields

Timestamps cannot say what was written meanwhile, since a commit may be applied below any time that was already checked. I considered checking like
a read, with locks up to a time, as a landing's review does. That needs a round of its own. Instead the leader hands each applied commit to the validations
in progress. With that switched off, seed 56 broke serializability.

Only a validation that overran its first slice listens. Thousands of votes may wait behind a hold, and each would otherwise pay for every commit.

The other parts of a slow commit are prepared and in people's way. So after 50 ms a part that is not alone asks its coordinator to read again. That patience grows with the
commit's age, or a saturated host would never finish.

## Ending a read

My first idea was to let a leader answer after some slices with the keys that it had covered, so that the coordinator could check the time. But the
coordinator discards the later replies of a wave when an earlier one is short, so a filter over many shards would have run on one at a time. A caller
that stops waiting now sends a cancellation instead.

## The second round

`scripts/bench/neighbours.py` runs one case for each limit. These are single runs of three one-thread nodes with `--memory 512MB`, beside 2,000 operations a second
of the mix, at load averages of 25 to 75. That is well below half the peak, and the machine alone gave a search p99 of 4 to 45 ms, so the longest
turn in CPU time is the figure to read. Each case depends mainly on the change in its row. "Before" is `2f63f61`.

| Change | Case | Longest turn, ms | A bystander's longest wait, ms | The request itself |
| --- | --- | --- | --- | --- |
| Compile aside, once a host | `filter-of-alternatives` | 61 to 3 | 154 to 33 | 0.48 to 0.20 s |
| | `filter-on-many-shards` | 127 to 4 | 3,670 to 48 | 15.6 to 0.37 s |
| Place a row before testing it | `filter-of-sums` | 1,045 to 4 | 34,079 to 223 | Failed; now 15 s, at the second try |
| Test a huge feature aside | `filter-on-a-long-text` | 4,970 to 48 | 6,554 to 96 | 5.9 to 3.3 s |
| Convert and write aside | `pages-in-another-crs` | 1,366 to 15 | 1,229 to 50 | 1.8 to 1.7 s |
| | `read-most-vertices` | 1,063 to 39 | 1,114 to 56 | 413; now 3.9 s |
| | `read-long-texts` | 69 to 50 | 111 to 174 | 3.6 to 5.0 s |
| Walk a pile by position | `pile-on-one-point` | 49 to 26 and 35 | 82 to 50 and 150 | 0.37 to 2.3 s |
| Index receipts | `receipts-of-values` | 98 to 27 | 182 to 162 | Failed; now 0.69 s |
| | `receipts-of-ranges`, `receipts-of-patterns` | 112 to 46; 126 to 24 | 195 to 176; 287 to 295 | Failed; now 0.83 and 0.96 s |
| Log only their regions | `receipts-of-values` | 27 to 21 | 162 to 76 | 0.69 to 0.35 s |
| Renew receipts in one read | `receipts-that-clash` | 95 to 23 | 203 to 114 | Failed; now 409 in 0.86 s |
| Send outlines of 43 MB of filters | `receipts-of-longest-filters` | 1,988 to 3 | 32,244 to 61 | Failed; now 6.2 s, and 420 MB for 3,600 |
| Index a workspace's reads | `review-of-many-reads` | 600 to 15 | 72,352 to 48 | Failed; now 0.31 s |
| Test a review's filter aside | `review-of-a-costly-read` | 1,653 to 6 | 6,881 to 21 | 5.6 to 3.9 s |
| Keep that index for votes | `hold-of-costly-reads` | 4,194 to 5 | 68,157 to 22 | Failed; now lands |
| Send a feed's filter once | `feed-of-most-collections` | Nodes silent; now 6 | Now 49 | Failed; now 0.14 s |

We had believed that a costly filter was already sliced. But a slice tested every row of the leaves that it touched, and only then looked at its position.

The index files a filter under one thing that it requires. Of several, it takes the one that the fewest filters have so far, so `kind = 'road' AND v = 7`
goes under `v`. It holds only hashes and ranges, since a compiled filter can be a hundred times its text. With the index alone, 43 MB of filters still failed, at 1,517 MB:
every shard had to compile them within its 3 s.

## Still unbounded

- A walk passes over a whole pile for each 8,192 rows that it takes from it. Only a cursor in the store's own order would avoid that.
- Filters that the index cannot file are compared with each change, on another thread, until the commit gets 429.
- A workspace's reads are copied in one turn before they are indexed, and a vote's 10,000 premises are decoded in one.
- A costly request that is repeated back to back still takes the mix's p99 past its gates in most cases.
- In one run each, `commit-of-most-bytes` made a fix wait 130 ms (3.6 s before commits were staged), and `write-on-most-shards` 1.2 s (2 s). The machine's load was near 50. A schema of 49,000 names takes a turn of 67 ms.
- With 59,000 pins one turn took 110 ms: every shard that considers a clean-up copies and sorts all pins, and all did so in one tick. Metering the tick
  left a turn of 78 ms, in one run, so that was not the only cause.

## What the cases have in common

We sampled the loops only during turns of over 3 ms, and looked for causes that several cases share. Each change was switched off and on in turn, with three nodes on two cores, disks in memory and 4,000 operations a second,
on a busy machine. The last row had three cores, a real disk and 7,000 a second.

| Cause | Change | Without it | With it | |
| --- | --- | --- | --- | --- |
| A review that outlasted its request went on, beside each repeat of it | It is cancelled | 5.0, 5.0 and 5.0 CPU-seconds in the 5 s after the 503, with no other load | 0.07, 0.06, 0.04 | Kept |
| Slices fill idle time, so one bulky request makes its hosts look saturated, and they batch every write for longest | Up to four waiting slices count as idle | Fix p99 beside `filter-of-alternatives`: 17, 15, 51, 19, 20, 21 ms | 11, 15, 8, 16, 23, 16 | Kept, though the ranges overlap |
| Two costly threads can take 40% of a loop's core | Each takes a tenth (`a90ec985`) | Beside `filter-on-a-long-text`: 21, 6, 18 | 7, 52, 12 | Taken out |
| A huge commit has eight batches under way | Two beside other clients (`d7f40a95`) | Beside `commit-of-most-updates`: 27, 40, 37 | 47, 33, 26 | Taken out |
| A reply of many megabytes is sent in one turn | Slices (`21c67897`) | Search p99 beside `full-pages`: 15, 13 | 18, 18 | Taken out |

The noise may hide a gain of the last three. The whole list of cases has not been run again.

The rest are single steps of 20 to 90 ms, each of its own kind: copying a feature of 16 MB between buffers six times, merging maps of 49,000 names, encoding and decoding 10,000 premises, and passing over a pile.

## Beside 9,000 operations a second

Three nodes with a core each, disks in memory, and priority over the compilers that shared the machine. One run of 35 cases each: 18 were inside the gates at `def6f6ce`, whose loops were being sampled, and 19 are now.
**That is no gain,** since cases near a gate fall on either side of it. The earlier 11 of 41 were at 12,000 a second.

| Cause | Cases | Search p99 in ms, before and now |
| --- | --- | --- |
| Long turns starved the reads ([floods.md](floods.md)). The turns remain | `schema-of-most-names` | 336; 53 and 43 |
| The same. Each change makes every shard log all definitions, and changes could share a `SharedRound` | `most-collections` | 266; 42 |
| A commit on 2,300 shards is replicated without slices | `write-on-most-shards` | 926 and 631; 3,572, 401 and 3,080. It may have become worse |
| Megabytes are copied in one step | `read-long-texts`, `write-most-json`, `commit-of-most-bytes`, `longest-url` | 71, 42, 33, 20; 127, 40, 26, 15 |
| 10,000 premises are divided and decoded in one step | `receipts-of-values`, `-ranges`, `-patterns` | 12, 22, 13; 14, 20, 11 |
| 10,000 clients hang up, and each is sent a refusal | `many-connections` | 110; unchanged code |

- Sending those refusals in idle time gave 5 ms. It failed five tests of the HTTP server and was taken out, so that case counts as a miss.
- Keeping large allocations from the system (`oversize_threshold:0,dirty_decay_ms:5000`) brought none of four cases inside the gates, and cost one 140 MB.
- Four more cases ran only at `def6f6ce`. `most-pins` and the restart passed. `most-accounts` had a p99 of 14 s and failed 31,209 operations. `receipts-of-longest-filters` spared the bystanders, but itself got 429 for a minute.
- `tablets-reconnect` and `backup` were stopped unfinished after some minutes, for causes that we did not find. `drain` and `fixed-pages` did not run.
- `write-most-vertices` took 672 and 730 MB, and `most-collections` 559 and 711, where 640 are allowed.

We had believed that a review ends when its client has gone. The first test of that showed it running until the request's deadline. A listing's review now ends at once. Those of a commit or a rebase still run to their deadline.

## Causes in the measurement, and in the nodes

Two misses were the measurement's. Beside compilers, three nodes that shared three cores had a p99 of 1 s with no neighbour, and 2 ms with a core each and other scheduling weights. And the neighbour's own threads shared the generator's cores. The script now keeps them all apart.

We again sampled only the long turns. These are all the runs of the finished changes, beside 9,000 operations a second, with data in memory, on a machine at a load of 20 to 85. Each case depends mainly on the change in its row, but they were not built apart.

| Cause | Change | Case | Search and fix p99 in ms, at `dd1cbe95` | After |
| --- | --- | --- | --- | --- |
| Vectors of premises were doubled, and all parts encoded and freed in one turn | Reserved, charged for and freed in slices | `receipts-of-patterns` | 22, 45 | 4.5, 12; 8.3, 18 |
| Five shards at once got a copy of 114,000 names | One at a time, and the decoder reserves | `longest-url` | 17, 40 | 8, 18 |
| A thousand hang-ups were refused in a turn | In idle time, but only once the turn is 0.3 ms old, which the HTTP tests pass | `many-connections` | 14, 166 | 4.6, 13 |
| A page of 30 MB was doubled as it grew | It grows once | `full-pages` | 21, 36 | 7.4, 23; 9.0, 24 |
| Names were merged and written out in one step | Slices, and a merge that moves nodes | `schema-of-most-names` | 47, 76 | 15, 27; 16, 30 |
| Each redefinition copied a tree of 4,000 revisions for every shard | A flat map | `most-collections` | 78, 1,262 | 39, 102 |
| Commands filled the catalogue's journal as large variants, so hosts fell behind it and fetched whole images | They are kept encoded. See also [handshakes.md](handshakes.md#a-clients-own-handshakes) | `most-accounts` | 10,093, 10,093 | 9, 19; 2,097, 2,130; 39, 64 |
| 2,300 parts started at once, and ticks of shards were not charged for | Calls are spaced, by 0.75 s in all at most, and ticks are sliced | `write-on-most-shards` | 7,864, 7,995 | 186, 397; 5,243, 5,440 |

Freeing a large set of queries on another thread, and walking the catalogue once for its image, were not timed apart.

- **2,300 busy shards were too many for these nodes with no neighbour:** p99 was 1.6 s at 9,000 a second, and 14 ms at 3,000 (10.5 with sliced ticks). A heartbeat still describes all of them in one turn.
- The first spacing (`6e289120`) forgot the time that late timers had lost. On saturated nodes the votes then outlasted their 3 s at every try, the commit never ended, and 74,488 bystanders' operations failed. It now keeps to one schedule.
  In the simulator a bystander's longest wait was 241, 65, 110, 68 and 83 ms without spacing, and 108, 52, 66, 85 and 62 with it.
- Huge pages would not help large copies here. Copying 16 MB took 4 ms into used memory, 13 into new, and 23 to 43 into new huge pages.

On that machine 15 of the 40 cases that finished were inside the gates at `dd1cbe95`. On a quiet one, 31 of 42 were at `6e289120`. **Those two counts cannot be compared.**
Outside them were `write-on-most-shards`, `most-accounts`, `tablets-reconnect`, `read-long-texts`, `most-collections`, `write-most-json`, `commit-of-most-points`, `commit-of-most-bytes`, `pile-on-one-point` and `full-pages`. `schema-of-most-names` was at the gate, and counts as a miss.

What remains:

- A feature of 16 MB is copied about six times, at 4 to 13 ms each. Only shared buffers would end that.
- A pile is passed over in one step, and a memtable's index of ids is rehashed in one.
- `most-collections` keeps a quarter of each core busy in the background, probably rewriting descriptions, and takes 675 MB.
- `receipts-of-longest-filters` spares the bystanders, but itself gets 429 for a minute.
- `backup` finished in both runs, but its data is not cold.
