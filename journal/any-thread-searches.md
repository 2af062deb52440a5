# Any thread searches any replica

[Cells](../docs/internals/storage.md#cells) and [guests](../src/shard/README.md#reads-by-guests-guestguestscc) are built, and are the default on nodes of several threads.
**Threads are even under load, and [on quiet cores](#on-quiet-cores) one node gained 4 to 22% in rate at no cost in CPU.** Every figure before that section is from five cores of a machine at a load of 50 to 130 on 32. An operation cost 300 to 500 µs there, and about 120 on a quiet one.

## The problem

After a change of towns the busiest of twelve threads got 3.3 times the mean of the searches, and three nodes of four threads passed about twice the rate of three of one.
An edited map also cost 12% more after two minutes. An independent study (by a model) measured both, and took 7 to 12% off an aged map with a prototype of flat grid cells that commits patched in place.

In a profile of the saturated mix, finding and copying rows took 23%. So **three quarters of a search need no shard at all.**

## Options

| | What it needs | Verdict |
| --- | --- | --- |
| Pass searches to the owner as messages | Nothing | [Lost](threads.md#lending-connections-lost): two wake-ups cost more than the search |
| Move the connection to the owner | Little code | [Lost](real-clients.md#moving-plain-searches-lost): it makes threads more uneven |
| A lock on a host's stores, which guests try | Little code | The owner holds pointers into the cache for whole turns. So the lock is taken just when the owner is busy, which is when guests are needed |
| A view of the whole store | A memtable that can be read while it grows, dead bitmaps copied on write, child pointers and eviction that tolerate readers, misses fetched for another thread | Every structure of the read side becomes concurrent, and an aged map stays as slow |
| Cells patched in place, as in the prototype | Atomics in the inner loop, and epochs to free rows | The simulator cannot interleave within a turn, so it would test none of it |
| **Immutable cells of hot areas, and the owner for all else** | One new structure | Chosen |

## Where the first design changed

- **No base and patch.** A cell is an index over slabs of rows. A change copies the index only if it has been shared since, so a node of one thread copies nothing. A full cell is dropped and made again from the store, which leaves one way to make one.
- **The atlas is an array.** A persistent quadtree came first. Its twenty scattered levels took 2.1% of a node for searches, and changes took 2.9%. The array, with a coder kept for each dictionary, took 1.3% and 2.3%. Sharing copies it, and replaced cells wait in a chain that views hold.
- **Views lie on a board, and are no messages.** That wakes no guest, withdraws a view at once, and needs no new format. The simulator reads the same board.
- **Cells are no blocks of the cache,** but borrow from its budget, as indexes do.
- **The owner checks history once for each view.** A view has its own rows, so the verdict cannot go stale.
- **Guests answer only where a follower could.** By default a calm leader still answers itself, and a search without a token goes to the owner or the leader as before.

## Cells alone

Three nodes of one thread, a million features, a closed loop without long edits. Percent of the nodes' samples, one profile each:

| | Without: searching | With: searching | ... making cells | ... changing them |
| --- | --: | --: | --: | --: |
| The first version, 20 s old | 20.2 | 17.0 | 1.1 | 2.9 |
| The array, half a minute after a start, on an edited map | 21.6 | 20.4 | 4.0 | 2.3 |
| Made at the 16th search, a minute later | 19.7, and 3.6 for merges | 14.3, and 1.6 for merges | 0.8 | 1.1 |

Searching includes making cells. By these, a warm map gains up to 6% of a node. I had expected the prototype's 7 to 12%.
CPU for an operation, in turn, was 197, 189, 187 and 215 µs without and 231, 181, 196 and 220 with the first version, which shows only the noise. The third row's runs cost 152 and 194 just before their profiles, and 322 and 582 during them, while the machine's load rose.
Then both ran at once on one town, for eight runs of 10 s at about 1,500 a second. Without: 425, 411, 478, 458, 459, 346, 499, 460. With: 548, 459, 462, 457, 467, 355, 491, 486.

**So cells alone lost at first, and then gained nothing. They are made only while guests want them,** and a node of one thread has none. The switch is `HotCells::builds_for_the_owner_alone`.
Its threshold is 32 searches, since a cell cost nearer 100 µs than the 40 that I had guessed. An aged map was not timed against a fresh one.

Followers with few searches paid for every change, and so a cell now goes after 24 changes that nobody has read.

## Guests

One node of four threads. Two or three clusters ran at once on the same cores, with one seed. "Busiest" is the median second's ratio of that thread's CPU to the mean. No checked answer was wrong.

| | Without guests: µs | With | Without: busiest | With |
| --- | --- | --- | --- | --- |
| 1,200 a second, five runs from a cold start, against the program before cells | 389, 404, 399, 409, 413 | 597, 516, 461, 453, 509 | 1.45 to 1.85 | 1.10 to 1.17 |
| ... with cells made at the eighth search, not the second | | 634, 571, 528, 490, 473 | | 1.10 to 1.22 |
| 2,000 a second, three runs from a cold start, where only the client differs | 399, 375, 356 | 739, 444, 371 | 1.22 to 1.42 | 1.16 to 1.22 |
| A closed loop on one town, seven runs, likewise | 374 (342 to 423) | 377 (352 to 414) | 1.73, then 1.18 to 1.24 | 1.55, then 1.06 to 1.08 |

On a warm town guests answered 95 to 97% of the searches that they tried. On three nodes of four threads, with other towns each second, the busiest thread had 1.37 (worst 1.57) against 1.50 (1.83), in one run each.
Twelve threads on five crowded cores flatten both. In a closed loop there, the new program cost 932 to 1,429 µs against 843 to 1,202, while replicas were moving and guests answered 2% of the operations.

**A cold map costs more until its cells are made:** about 8,000 for a million features, of 250 bytes a row. Making them later did not help, since a search that is passed on wakes two threads.
These runs have a tenth of the searches for each cell that the day has, so they repay a cell that much more slowly. Nodes with guests also split more shards, and each split drops its cells. I did not find out why they do.

The client first spread searches that had no token too. Guests must pass all of those on, and a closed loop of new sessions cost 5 to 18% more. It now keeps them to the owner.

## On quiet cores

No checked answer was wrong. The plain build, without long edits.

**Cells for the owner alone stay off.** Three nodes of one thread and a million features, in three closed loops whose generators took turns every 0.1 s:

| | µs an operation | Peak MB |
| --- | --- | --: |
| Without | 66, 79, 99 | 370 |
| Without, another cluster | 64, 82, 93 | 368 |
| With | 69, 81, 106 | 520 |

A cell's rows take as many cache lines as a leaf's, and those lines are what a search waits for.

**Guests stay as they are.** Only the client differs here. One that keeps to the owner still causes some cells, through searches that cross shards, so no column is free of their cost.
"Once busy" spreads a shard's searches only as its thread goes from 50 to 60% busy, or is slow to answer.

| | Owner only | Any thread | Once busy |
| --- | --- | --- | --- |
| One node of four threads, closed loop: thousands a second | 40.5, 43.9, 38.4 | 49.3, 45.6, 43.1 | 56.4, 48.8, 39.8 |
| ... µs an operation | 77, 72, 88 | 74, 78, 83 | 63, 75, 91 |
| ... at 6,000 a second, all three at once | 172, 169, 173 | 177, 167, 169 | 178, 163, 167 |
| Three nodes of four, once, at 20,000 a second: µs; search p99 in ms; busiest thread | 203; 1.8; 2.3 | 194; 1.3; 1.8 | 206; 1.8; 1.9 |
| ... at 60,000 | 164; 2,523; 1.3 | 177; 1,262; 1.1 | 186; 1,671; 1.1 |
| ... closed loop: thousands a second; µs | 79.7; 136 | 79.0; 148 | 76.6; 149 |

I had expected guests to cost more at light load, as they did on the crowded machine, and "once busy" to cure that. There was nothing to cure, so it was taken out again.
Three nodes gain no rate from guests, since followers already spread their searches, and they paid 8% more CPU under heavy load. Those runs filled all 32 processors, and an operation cost half as much again as on three.

## What is left

- The gated rate of nodes with four threads.
- Keeping the cells that lie wholly on one side of a split.
- Searches without a token, which is what real clients send. A guest would ask the owner for a view newer than the search, and those wishes would batch.
- Views of standing readers, and the cutter's fine cuts for threads, which may now be needless.
- No test has been shown to fail if a guest ignores an unfolded landing: the simulator folds one between two views.
