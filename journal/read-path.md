# What a search costs

**Problem.** A binary search of about 107 features cost 70 to 84 µs of server CPU, and six times PostGIS needs about 50.
The profile was flat: the kernel 36%, walking the tree 21%, work on each row 20%, and twenty layers of request handling
the rest. An earlier round of tuning ([hot-path.md](hot-path.md)) had gained 6%.

## Measuring on a machine that will not hold still

The same build gave 10,000 and 18,000 searches per CPU-second a minute apart, even on a VM that ran nothing else. The
VM has no instruction counters. Alternating runs could not show a gain of 5%, and shares of a profile were little
better.

What worked was to put every variant in one process and switch between them every 20 ms, adding up the loop's CPU time
and replies for each. The two halves of a 30-second run then agree on each ratio to within about 2%, whatever the
machine does. Commit `d0e5b5f` has the switch and all the variants. Three nodes, 3 million lean features, 96 clients:

| Variant | µs a search, first half / second half | Against the shipped one |
| --- | --- | --: |
| **Shipped** | 48.7 / 48.1 | |
| Visit each row at once, with no prefetch | 57.4 / 55.7 | +17% |
| Sort every answer | 52.3 / 51.8 | +8% |
| Hash each row for the receipt, instead of keeping its hash in the cached leaf | 51.1 / 49.9 | +4% |
| Send each reply at once, instead of at the end of the turn | 51.4 / 50.8 | +6% |
| Visit a row 8 rows after its prefetch, instead of 16 | 48.9 / 47.9 | 0 |
| ... or 64 | 49.8 / 49.0 | +2% |
| Prefetch features past the outer caches | 48.0 / 48.0 | -1% |
| Prefetch leaves two levels ahead | 48.2 / 47.6 | -1% |
| Touch each child's page before prefetching it | 49.1 / 47.3 | 0 |
| Reuse reply buffers | 48.8 / 48.1 | 0 |
| Compress the reply with LZ4 (only the cost; the plain bytes were sent) | 85.4 / 85.6 | +77% |

Nothing that gained 1% was worth its lines.

## What was kept

- **Boxes and hashes in columns,** but only in the cache. A search visits 13 leaves, about 220 rows, to find 89 whose
  boxes touch it. Building the columns as a leaf is unpacked left the files and their size alone.
- **No order within a page that holds the whole answer.** A cursor needs only the highest position. I first applied this
  to every reply, which was wrong: GDAL numbers features by their place in a page, and people compare exports. Those two
  are sorted again, and only binary pages are not.
- **Replies leave together.** Waking a client on another idle vCPU was 8% of the server's time, and a client that is
  still reading one reply needs no waking for the next.
- **epoll without Asio,** which [runtime.md](runtime.md) had built and judged too small a gain. It went from 2.5% of a
  search to 1.5%.
- **`memcpy`.** With this compiler and library, `std::ranges::copy` from a `string_view` to a `char*` compiled to a loop
  of its own, partly byte by byte. I had just written that one, and found two more in the store.
- **A build tuned by a profile** (`make tuned`). Time outside the kernel, as a multiple of time inside it, fell from 1.60
  to 1.38 for searches and from 1.77 to 1.66 for the mix. It compiles twice, so the everyday build stays plain.

## Wrong guesses

- **Taking whole leaves.** The plan was to copy a leaf that lies inside the box as one run. But only two rows in five
  of a visited leaf touch the box: a leaf has a few roads, and roads are as long as a typical search is wide. Not built.
- **Fewer bytes.** Zeroing and filling socket buffers is 10% of a search, so even halving a reply saves 2.5 µs, or 23 ns a row.
  No re-encoding is that cheap, and LZ4 costs 37 µs. On a network that is slower than the processor the answer may differ.
- **Huge pages.** The tree walk waits for address translation, so I was sure of this one. With jemalloc's `thp:always`
  its share of the profile was 22.1%, against 21.9% without. Perhaps the host maps the VM in small pages anyway.

## Waiting for the disk

A read that missed the page cache stopped its whole event loop. The options:

| Option | Verdict |
| --- | --- |
| Make the tree walk a coroutine | Every search would pay for frames, and views into the cache would have to survive suspension |
| Walk once to warm the cache, then again to read | Doubles the walk for data in memory |
| Throw at the first miss | Finds one block a round, so the disk never works on two at once |
| **Skip what is missing, note it, and start again** | Costs nothing in memory. Each round asks the disk for a whole level at once |

Only the last was built. The thread that waits reads one byte and hands nothing back, so the block cache stays with its
loop and a split or merge meanwhile needs no care. Commits rehearse their look-ups the same way before they are
applied, because a follower has seldom cached what a fix replaces. I have no measurement of the blocking version under
a memory limit, so I cannot say how much of the [result](past-performance.md#larger-than-memory) is due to this.

## Other routes

`scripts/bench/routes.py` found one that grew faster than its job. Ten times the changes took the feed 22 times as
long in pages of 100, because each page looks at all later changes. A full page now narrows the scan's span of time,
which made it 13 times. The scan is still quadratic, though it no longer reads the features; the cure would be an index by time.

Logging long turns found that each search of a freshly loaded shard indexed 1,024 rows of its memtable, which added up
to a turn of 48 ms. A scan now indexes in proportion to the rows that it had to test.

## The gates

Shorter scheduler slices for the loop and the log made no difference to p99, switched every second within one run at
18,000 a second: a median of 2.1 ms against 1.9. Giving each node its own core made it 1.3. The comparison still lets
each system's three servers share three cores, since PostGIS's primary needs all of them.

## GeoJSON

Writing digits was a fifth of a GeoJSON search. A table of four digits, and inlining the writer of one number, took a
feature from 402 to 342 ns in `feature_bench` (four alternating runs each, all within 4%). The shard sorts a GeoJSON
page while its rows are still views into the cache, which saves a copy of the page.

## Left

In a run of a few seconds whose busy towns are new, background threads take 7 to 18% of the CPU. Judging by the files
that appear, hot shards split, each half rewrites the files that are now half dead, and each rewrite asks for a checkpoint,
which flushes a tiny memtable that must later be merged. Putting the rewrite off would mostly move it past the end of the
benchmark. Asking for those checkpoints less often would be a real saving, and is untried.

The gates are the larger gap. Varde is 6 times PostGIS per CPU-second when saturated, but about 3 times inside the gates.
It failed them with a quarter of its three cores idle, and I did not find out why: on a calm machine the same mix passed
at 18,000 a second for 48 s, with a search p99 of 2.4 ms. My first ladder also stopped at 80% of a peak that was measured
once, and PostGIS passed all of it. The ladder now goes on until a trial fails.
