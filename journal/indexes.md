# Attribute indexes and unique keys

## The problem

Finding one feature by its number among 8 million took 7.9 s, and eight times as long as counting it. An index must give the scan's answer at any snapshot and in workspaces,
through splits, merges, moves, loads, backups and restores, and must not ask each of 25,000 shards. [The manual](../docs/guides/indexes.md) has the figures.

## Where the entries are

| Design | For | Against | Verdict |
| --- | --- | --- | --- |
| Rows of their own, placed by the key | A look-up asks two shards on any cluster, and a unique key is one row | A landing has no row writes, so workspaces, merges, reverts, staging, the mender and restores would each derive entries. An old snapshot needs old entries, also from before the index. Each change of a key is a commit on two more shards. Prefixes need ordered placement, with hot ends | Not built |
| In each data file, on disk | Survives a restart, and takes no memory when idle | A new file format. Building rewrites every file on every replica, and a host's probe may wait for the disk | Not built |
| **Derived from each run, in the leader's memory** | Nothing is logged, stored or sent, so no path that moves data knows of it | Each host is asked. Memory. A new leader scans until it has built its own | Chosen |

A run's rows never change, and its dead rows are a bitmap. So an index of a run needs no upkeep, a split shares it, and a flush or merge makes the next one as it writes.
A run without an index is scanned, and the filter judges every row that an index finds. So no state of the index can change an answer, and building needs no fence.
Old snapshots work because history is runs too. For a file the hits become a bitmap of rows to skip, and the ordinary walk does the rest.

The canvass already vouches for shards without asking them, with the lock and the ceiling. It now also leaves out those whose indexes have nothing, which serves pages, counts, searches by distance,
receipts and a workspace's review alike.

## Among very many shards

A host at first probed each of its shards' runs, which was about half of a profile at 28,402 shards on 15 nodes.

| Design | Verdict |
| --- | --- |
| One sorted list or hash table of all the host's keys | One seek. But twice the memory, and upkeep on the loop at every flush, merge and move. Not built |
| **A Bloom filter for each run, and one flat table of them for the host** | Chosen. Two bytes a key, made with the index. The table forgets a shard that has changed, and learns it again at the next look-up. It still reads a word or two for each run, and is no help to patterns |

Median ms of 200, in two runs each, on four cores. Compilers shared those for the first two rows, so compare a page with the count beside it.

| Step | A page | A count |
| --- | --: | --: |
| Before | 135; 150 | 64; 73 |
| The filters | 24; 24 | 12; 12 |
| A page is [read once](#the-scan) | 5.6; 6.2 | 4.6; 4.6 |

With the forgetting taken out on purpose, the simulator reported wrong answers and repeated unique keys within 30 seeds.

## Keys

The study warned that `301` equals `"0301"` and `"301"` while those two differ, and asked for declared types. An index that may find too much needs none: a value is filed under its text and under its number.
Keys drop case and accents, so one index serves all four ways to compare. A test goes through the first three planes of Unicode. Iota has to be dropped too, since `CASEI` makes it of a mark that `ACCENTI` removes.

Keys were first cut at 64 bytes. A tester's URIs shared a longer start, and 10,000 inserts slowed from 0.6 s to 3.6 s. A hash now stands for what follows the first 48 bytes of a value.

## Unique keys

A commit searches for the keys that it takes, and those searches become its premises, as with `noOverlap`. That is one small class, and covers every way in because they all pass the inspection.
It costs three canvasses for each commit that takes a key, so a cluster's rate of those does not grow with its hosts. Rows placed by the key would scale, and are the next step if a national load needs it.

- The first version let any pending write of the collection stand in the way of such a premise. Eight clients that inserted different keys had 520 of 1,251 attempts refused. Comparing keys made that 16 of 756.
- A tester's landing that permuted 60,000 keys never ended, since each shard parsed each list. Keys that only change hands now need no search, and a host parses a list once. New keys still cost keys times shards.
- While a new key is being checked, a write is checked even if its key stays. Otherwise two duplicates could both move behind the check's cursor.
- The check of a new index searched for every key: 17 s a million. It now notes the keys in Bloom filters, and searches only for one that it may have met: 2.8 s on the same busy cores, and 1.9 s later.
  The runs' own filters came in the same step. Commits check what is written meanwhile, so it need only meet both of two features that nobody touches.
- A landing of 60,000 new keys once got 503. It now took 0.7 s among 13 shards and 0.9 s among 33. The refusal was not reproduced first, and many shards were not tried.

Before the filters, the mix at 4,000 operations a second did 3,955, 5,217 and 5,128 of them in a second of processor time without indexes, and 5,151, 5,088 and 4,649 with two. That was not run again.

## The scan

Single runs on a machine with a load average of 20 to 50, so only the counts are firm.

| Step | Effect |
| --- | --- |
| Test the filter on the stored row, in a count's stretches of keys, and order only the matches | A page then cost about what a count does: 554 and 523 ns of processor time a row |
| First look at how the value's key would begin | A count went from 450 to 280 ns a row. Reading each number as a `long double` had been the largest part |
| Cut a stretch short when it runs over, instead of repeating it | Rows examined for each that is there fell from 3.0 to 2.0. We had not suspected the repeats: towns are dense, and between them a stretch grows |

Leaving the cost of loading leaves out of a stretch's time made stretches too long for a small cache, and a count ran out of time. Counting only that was also wrong: with very short slices an empty stretch never grew.
Counting an index's probes shortened stretches to one row each, and a check of 150,000 keys under two indexes had not ended after 130 s. It now takes 6 s.

Asking five times as many shards in the second wave gained nothing for a rare value (1,295 and 1,274 ms at 8 million), and made a common one five times slower. It is at `cb0f4d25`.

A page still took twice the processor time of a count: 1,295 ms at 8 million, against PostGIS's 703. It was read twice. Rows from other nodes came in the compact form, which cannot hold a stub,
so a page that met a large river began again with plain rows. A filtered page without a box now asks for plain rows from the start, and costs what a count does: 446 and 459 ms of processor time at 4 million.
Its rows are larger on the way, also to a client that asks for compact ones. That is a tie with PostGIS, and the aim was to beat it. 8 million was not run again.

### Beating it

| Step | Effect |
| --- | --- |
| The screen learns what each of a dictionary's codes means for a field, and no longer compares keys. It tests eight bytes of a value at once, also where a letter beyond ASCII follows. A row that it turns away is no longer charged as a whole filter, so stretches are longer. Not timed apart | A page by number among 2 million took 312 ms of processor time before, and 179 and 144 after |
| It knows ranges of numbers | 566 before, and 164 and 166 after |
| The benchmark waits for leaders to spread, and gives each node its own core | A count took 163 ms for 159 of processor time, and then 63 for 126. On a busy machine the kernel seems to have run the three nodes on one core, which may have been part of the tie |

The manual has three runs at 1 and 8 million. A whole scan now takes 0.5 to 0.7 of PostGIS's time. A common prefix, which fills a page at once, is still slower in four runs of six: the first wave waits for three shards, also when the first has filled the page.
Taking a wave's replies as they come would end that, and was not built.
