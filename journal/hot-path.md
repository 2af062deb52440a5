# CPU per operation, and the pauses of long edits

Everything here ran on a 32-vCPU VM that was **shared, at load averages of 40 to 90**, with three nodes and 1 million lean
features unless stated. Rivals ran at the same time with the same seed, so compare within a run.

## Where the time goes

In the mix at saturation: the kernel 34% (half of it `sendmsg`), walking trees 21%, copying 4%, allocation 5%, applying
commits 5%, the log's thread 8%. We had suspected coroutine frames, clock reads and region locks. All allocation together
is that 5%, and the other two were 0.3% and 0.2%. The tree walk waits for memory.

## What we changed

Prefetching a node's wanted children and a leaf's wanted features; SHA-256 without OpenSSL's look-up of the algorithm,
which had been 2.7% of all CPU; a branchless sort. Operations per CPU-second, at 3,000 a second:

| | Before | After | After, with huge pages |
| --- | --- | --- | --- |
| Searches alone | 5,187 / 5,097 | 6,149 / 6,066 | 6,848 / 6,339 |
| The mix | 2,942 / 2,842 | 3,361 / 2,402 | 3,489 / 3,269 |

We cannot explain the 2,402. Later, with thrifty replication and packed memtables too, the mix under 96 clients:

| The first version with stubs | Commit `f7be9e5` | With huge pages |
| --- | --- | --- |
| 6,080 / 5,882 / 5,986 / 5,272 | 6,777 / 5,843 / 6,248 / 5,831 | 6,993 / 6,094 / 6,458 / 5,692 |

So at saturation all of it together gave about 6%, far less than the lightly loaded runs promised.

Not kept:

- **Huge pages** (`MALLOC_CONF=thp:always`) gave about 3% at saturation. We did not measure what they do to a node's
  memory budget, and the p99 was worse in several runs, so they stay a choice for the operator.
- **A larger thread cache** in jemalloc, for replies above 32 KB: no gain in three runs.

Left: half of `Segment::scan` waits for the features' boxes, which lie one to a cache line. Each request costs an
`epoll_ctl` (1.4%). `Feature::validate` encodes every incoming feature afresh, which is a fifth of a bulk load.

## Long turns

A node's tail is its longest turns. We logged each turn that took over 3 ms of CPU, and summed the `perf` samples inside
those. With a workspace of 500,000 features landing on a map of 2 million:

| Cause | Before | Change |
| --- | --- | --- |
| Listing a landed workspace's rows, to fold them | 169, 113 and 97 ms | 8,000 at a time |
| Every shard folding 500 rows on its own timer | Added up over the shards | One slice of 200 per host |
| Reviews in slices of 2,000 changes, in a run with many landings | Turns of up to 46 ms | Slices of 256 |
| A filter that rejects most of a shard | One turn, for all of a host's shards | Slices of about 4,000 rejected rows |

Afterwards the longest turn spent folding was 33 ms, and the longest of all was a split under the workspace's writes, 87 ms.
We then spared splits some reading, but did not measure again. One request of many writes still takes a turn for each
stage, in proportion to its size.

## On a quiet machine, for 0.2.0

Three nodes, 3 million lean features, rivals side by side on separate cores. Figures are operations per CPU-second.

**The roofline.** The floor of the mix is 22 µs an operation. At saturation the tuned build takes 87, and at the gated rate 124. Of a search, the kernel is 35%, the store and
its rows 30%, and everything else 35%. It runs about 150,000 instructions, half of them for its rows, and Callgrind finds 3,100 misses of the first instruction cache
and 400 reads beyond a 1 MB cache. No function has a tenth of it.

| Tried | Without | With | Verdict |
| --- | --- | --- | --- |
| BOLT after the tuned build, the mix | 8,467; 9,536; 10,201 | 8,282; 9,799; 9,147 | No gain, in spite of those misses |
| `thp:always` | The same | 9,120; 10,320; 10,712 | It looked like 7% |
| ... again, for twice as long | 12,121; 11,367; 9,299 | 11,247; 11,484; 9,468 | It was noise |
| A thread that joins full stretches into huge pages (`dbce272`) | The same | 10,859; 11,612; 9,328 | No gain, and 3.5 ms a page. Removed |
| Searching only at leaders, the mix | 11,054 | 11,640 | One run, and none at a fixed rate |
| **Keeping a withdrawn search's TLS connection**, busy machine | 2,133; 2,414; 2,019 | 7,659; 6,706; 6,919 | Kept |
| **Scanning only a page's bytes, and starting pages wide**, heavy map | 1,401; 1,331; 1,390 | 1,899; 1,695; 1,759 | Kept. The two were not measured apart |

**Handshakes.** A hedge closed the loser's connection. With TLS the next request paid for a handshake, which slowed the node and caused more hedges: a third of its CPU
went there. That machine's OpenSSL prefers P-384, which makes it worse, and we leave that choice to the system.

**Heavy pages.** The heavy mix had fallen to half of 0.1.0's (1,255 against 2,616). A page began with 256 KiB and doubled, and each step scanned and loaded up to 1,024 rows
again. Some loss remains. At saturation followers answered four searches in ten or more, each from a cold cache, which may be the cause.

**What stops the gates.** We suspected the disk, or long turns. At 20,000 a second without tuning, a cluster with its files in memory had as many bad seconds as one on the disk
(49 and 47), and in nearly all of them the longest turn was under 15 ms. The loops were simply 85 to 98% busy.

**Why lean searches are dearer than in 0.1.0** is not established. An earlier build of 0.2.0 was level with it (14,327 against 14,300), and the later one runs only 2% more
instructions on one node. With the generator of 0.1.0, and so without compact rows, that earlier build was 10% dearer.

**Earlier headlines.** Before the busy towns changed within a trial, and before PostGIS got its best pool, the ratio inside the gates was 6.1 on a calm host (23,200 against 3,800)
and 3.8 to 6.0 on a noisy one. With the page cache limited too, the heavy map's was 4.8.
