# Any thread searches any replica: the design

**Nothing here is built.** It settles how, so that [the cache](cold-reads.md) and grants can be changed with it in mind.

## The problem

After a change of towns the busiest of twelve threads gets 3.3 times the mean, and three nodes of four threads pass about twice the rate of three of one.
An edited map also costs 12% more after two minutes. An independent study (by a model) measured both, and took 7 to 12% off an aged map with a prototype of flat grid cells that commits patched in place.
That prototype had one cell size, no eviction and one thread.

In a profile of the saturated mix after 70 s with 600 long edits, finding and copying rows took 23%, and writing checkpoints, which searches ask for, 8%. So **three quarters of a search need no shard at all.**

## Options

| | What it needs | Verdict |
| --- | --- | --- |
| Pass searches to the owner as messages | Nothing | [Lost](threads.md#lending-connections-lost): two wake-ups cost more than the search |
| Move the connection to the owner | Little code | [Lost](real-clients.md#moving-plain-searches-lost): it makes threads more uneven |
| A lock on a host's stores, which guests try | Little code | The owner holds pointers into the cache for whole turns. So the lock is taken just when the owner is busy, which is when guests are needed |
| A view of the whole store | A memtable that can be read while it grows, dead bitmaps copied on write, child pointers and eviction that tolerate readers, misses fetched for another thread | Every structure of the read side becomes concurrent, and an aged map stays as slow |
| Cells patched in place, as in the prototype | Atomics in the inner loop, and epochs to free rows | The simulator cannot interleave within a turn, so it would test none of it |
| **Immutable cells of hot areas, and the owner for all else** | One new structure | Chosen. Only hot areas make threads uneven, and cells served 97% of the prototype's searches |

## The design

**A cell** is a square of the Z curve, of any level, in one collection of the live map. It holds every version whose box touches it and that is alive at or after the cell's `since`. It has two immutable blocks.

- The *base* is about 256 rows as coded leaves, laid out as `CachedLeaf`, with their dictionary. So the box tests and `CompactWriter` serve it as they are, and a page uses few dictionaries.
- The *patch* lists the base's rows that have ended, with their times, and the versions that have been added. A commit copies only the patch, which is a few hundred bytes.
  At 32 entries the owner makes a new base from both, without the store, and raises `since` to a second ago.

Rebuilding a cell at each change would not do. The mix has a fix for every 7.5 searches, and I estimate that this would take back half of the gain.

A row that touches several cells is reported by the one that has the lowest corner of its part of the area. A row of over 4 KB is a block of its own that cells share, so a river is held once.

**An atlas** is a persistent quadtree of one replica's cells, in which a change copies one path. A gap in it means "ask the store". Levels follow density: a base that grows past 512 rows is cut in four.

**A view** is an atlas, the grant beneath which it was taken, and what the follower's check reads of the ledger. The owner takes it when it has applied the grant's index, and posts it to the node's other lanes.
A leader grants itself one, and only while the shard is popular. A guest runs **the follower's own check** on it, which must therefore become a pure function of a grant, a ledger's few fields and a request.
If the check fails or the atlas has a gap, the search goes to the owner as today, and that is also what makes the owner build cells.

A search without a session needs a grant that was asked for after it came. The guest sends the owner that wish, and gets the next view. Those wishes batch, and no rows travel.

**A view is never wrong, only old.** It holds all that was committed at or below its time, and its own rows. So clean-up, merges of files and splits need not reach it.
It ends at the age at which a grant does. Only what makes a follower refuse at once needs a message: damage, divergence and the replica's removal. The guest checks history against its own copy of the catalogue.

**Changes.** `Store::Impl::add`, `end` and `insert_next` patch the cells that they touch. `absorb`, `adopt`, `split` and `forget` drop the atlas. An unfolded landing makes gaps of the cells that it touches, until it is folded.
A build that met a block that was not in memory is void.

**Memory.** Bases and patches are blocks of the one cache, counted atomically, so a view keeps them past eviction for no longer than its own life. Eviction leaves a gap.
Guests write nothing shared but counts of references, once for each view. They note the cells that they used and send that with their next wish, and the owner marks those as used.
Leaves under a cell are no longer used, and so leave the cache by themselves. Visits to them no longer count towards merges.

**Testing.** Views cross lanes as posted messages, so the simulator orders them as it does packets, and the history checker sees guests' answers like any other. ThreadSanitizer then has only the counts and the mailbox to check.
The store's model test compares each search of cells with the same search of the runs.

## The order of work

1. Cells for the owner alone, behind `Store::scan_in_batches`. It must show an aged map within 3% of a fresh one in the same memory, or the design is wrong.
2. The follower's check as a pure function, and a leader's grants to itself.
3. Views and guests, in the simulator first. Then clients stop naming threads for searches, and the cutter's fine cuts for threads can go.

## What I do not know

- Whether the gain survives without the prototype's 16-bit boxes, AVX-512 and flat array of cells.
- What builds cost in the first second after a change of towns, when the owner is at its busiest. They should run in idle slices, and stop while it has none.
- A fix's own search asks for the leader. That is 8 of 68 operations, and with its commit it may keep the owner of a hot town above 1.4 times the mean.
