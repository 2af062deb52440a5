# Why the gates failed with CPU to spare

## The problem

Three nodes on three cores peaked at 34,000 operations a second, but passed the latency gates only up to 13,800, and
failed them with a quarter of the CPU idle. A hot city stalled again and again for up to 1.9 s. Nobody knew why.

## How we looked

A temporary patch logged every turn over 2 ms, every sync over 4 ms, and each flush, rewrite, split, merge and handover.
`perf record -k monotonic -e cpu-clock -e sched:sched_switch` on the servers' cores then told, for each long turn, what it ran
and whom it waited for. The 32-vCPU VM was shared, and about 1.7 times as slow as a quiet one. So rivals ran side by side
with the same seeds, and we trusted counts more than latencies.

The first trace settled the direction: of 964 ms in turns over 5 ms, the loop was **off the processor** for half. It had
been sliced with care, but the kernel's scheduler had not. This kernel takes a processor back only at a wake-up or at
its tick, which is every 4 ms.

## Causes, worst first

| Cause | How it showed | Change |
| --- | --- | --- |
| Merges took a quarter of a busy core, 4 or 8 ms at a time | A loop at 75% became one that never slept, for seconds | They yield every 128 rows, in a pool that gets 3% unless something waits for them (`67d542a`) |
| Every replica of every piece of a split rewrote its files | 229 MB of rewrites in 45 s, around four splits | Only a snapshot's sender does (`e234801`) |
| Each merge asked for a checkpoint, whose tiny flush caused the next merge | 179 checkpoints in those 45 s | A small one waits 30 s. With the last change, 43 checkpoints and 12 rewrites in 28 s |
| Two loops queued on one core while another was idle | A quarter to a third of the time in long turns | Not Varde's to choose. The comparison now gives each node a core |
| The log's thread waited for the loop's tick | It was runnable but waiting 6 to 13% of the time | A shorter slice, and the loop yields while a sync is under way: 2% |
| One sync of a whole new file | Beside 96 MB, another file's sync took 44 to 55 ms; beside its removal, 7 to 27 | Steps of 1 and 4 MB: at most 4 and 6 ms (`7a80da4`) |
| Merging two small, cold shards | 30 to 230 ms on the sender, and up to 90 on each receiver | A busy host merges 256 KB at most |
| Bulky slices took a fifth of a loop that had no fifth to give | Not measured by itself | A tenth |
| The last close of a removed file sometimes fell to the loop | Turns of 8 to 14 ms | The job owns it |

Priorities and yields together, on one-core nodes at 13,000 a second for 20 s: 32 turns over 4 ms instead of 213, and 109 such
syncs instead of 282. That was with all background work at 10%. With the pool at 3% there were 6 such turns.

## The files of a split

The pieces of a split share their files, each with the others' rows marked dead. Each piece therefore saw a file
that was mostly dead, and rewrote it, although together they needed all of it. That also emptied the cache of the hottest
shards. And placement would not copy a piece until this was done: 10 s after the split, then 2 s for each file.

| Option | |
| --- | --- |
| Rewrite sooner | Spreads sooner, but does the most work on the busiest hosts. Not built |
| Send the shared files whole | Up to 16 times the bytes. Not built |
| Count waste over all the stores that share a file, and trim when a snapshot is asked for | Built. One replica rewrites, and only the pieces that move |

The hot city's first backlog was then gone after 8 s instead of 18 to 20.

## Priorities

One priority for all background work does not do. At 3%, a saturated host would take tens of seconds over the very checkpoints
that let it shed shards, and at 25% a merge saturates it. A thread cannot raise its own priority again without privileges, so
there are two pools, and a job's is chosen when it starts. We did not try `SCHED_IDLE`, which can starve for good.

## What did not help

- **Huge pages.** Earlier trials had found nothing, and may not have had any: with `thp:always` only 8% of a node's memory
  was in huge pages, because jemalloc splits them when it gives memory back. With `dirty_decay_ms:-1` too, 97% was, and the
  tree walk took 15 to 20% less. But a fault then took milliseconds in this VM, long turns grew by half, and a node took 20 to 50% more
  memory. Not kept. A pool for the block cache alone might gain about 4% of all CPU.
- **A column of boxes in the memtable's R-tree** (`d619981`). A quarter of the cache lines, but a second wait for memory:
  its walk took 37% longer.
- **A collapse under backlog.** Some overloads fed on themselves, or seemed to, and we looked for the cost that grew with the
  queue. Every function had grown by the same 1.4 times, signing receipts included. The machine itself had slowed down.
- **Splits** were a smaller cause than believed: about 2 ms for a shard of 65,000 rows, 10 for 150,000 on a busy host, and 40 for
  a million. Reading the id index in one piece saved a fifth. Finding each side's rows on another thread was not built: followers would
  then always hear of a child before they had forked it.

## The result

Three runs on a quiet machine passed the gates up to 21,200, 23,200 and 24,900 a second, where one had passed 13,800. PostGIS stayed near 3,800. Some of the
gain is the method's: each node now has its own core, and the trials close in on the limit instead of stepping past it.

**The hot city's stalls were the disk's.** After all of the above, three runs on twelve nodes still missed the gates in about two seconds of three, by up to 1.4 s. The same run with
its folders in memory missed none after the fifth second, and 24 machines with a disk each had no such stall. We had profiled the nodes for hours, and that
one-minute experiment should have come first.

## What is left

- **When other towns become busy,** one node gets more than a core's worth until leaders move. Near the limit those
  seconds are most of the slowest hundredth.
- A busy host sends commits every 12 ms, which is half of the fix gate. That, and waits behind commits across shards, keep
  the hot city's fix p99 near the gate whenever its nodes are over three quarters busy.
- Encoding a checkpoint's remembered votes did not show in any trace of long turns, and is unchanged.
