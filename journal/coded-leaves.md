# Storing leaves as they are sent

**Problem.** The mean binary reply was 26 KB, which a tablet pays for on a mobile link. Of a lean row's 243 bytes, 150 were properties as
JSON text and 45 were a header that the geometry mostly implies. An earlier probe had found that no re-encoding is cheap enough to do for each reply.

Everything here ran on a 32-vCPU machine at load averages of 40 to 77. Rivals ran at the same time, and CPU figures vary by about a tenth.
Sizes are exact.

## What was taken from MapLibre Tile, and what was not

That format stores a tile in columns, with dictionaries for strings and differences for coordinates. A tile is sent whole. Our reply takes about two rows in five
from each leaf, so columns would have to be cut and joined again for every search. Rows stayed rows, and only the dictionary was taken.
Coordinates were differences already, and stayed as they are, so that exact tests read a coded row in place.

| Whose dictionary | Verdict |
| --- | --- |
| Each reply's | Built (50a9bc9). Searches alone: 7,453 and 8,212 per CPU-second, against 15,337 and 17,396 with coded leaves (fe7acac) |
| Each leaf's | Not built. A search takes under ten rows from a leaf, too few to pay for its keys |
| Each host's, filled as leaves enter the cache | Not built. Coding takes about 0.5 µs a row, so a miss would cost three times as much |
| **Each file's, with codes chosen by hash** | A search copies rows. Files that never met mostly agree on codes, so a page sends few entries twice |

The first option remains for rows that are not stored as they are sent: projections, other systems, and pages with a stub.

## Sizes

`store_bench`, searches for about 100 features.

| Map | A row sent: before | After | On disk with indexes: before | After |
| --- | --: | --: | --: | --: |
| Nordkart, lean | 245 | 107 | 148 | 133 |
| Finland | 431 | 152 | 175 | 160 |
| Liechtenstein | 369 | 284 | 133 | 137 |
| Natural Earth | 1,271 | 1,001 | 1,185 | 1,158 |
| Nordkart, heavy | | 5% less | 2,685 | 2,571 |

The mix's mean reply is 11.0 to 11.4 KB, and 12.7 KB after heavy editing, which gives each row its own version.
The disk gains little, and Liechtenstein's grew: LZ4 had found the same repeats, and each row now carries its 8-byte hash so that
nothing is expanded for a receipt. Where geometry is most of a row, little is gained. Packing its differences by bits is untried.

## CPU in the store

Microseconds, three runs on a million lean features, with the reply's rows written.

| | Before | After, compact rows | After, plain rows |
| --- | --- | --- | --- |
| Search, block cache | 8.5, 10.5, 9.1 | 7.4, 9.0, 11.0 | 7.7, 8.4, 10.5 |
| Search, page cache | 46, 52, 45 | 30, 32, 32 | 51, 53, 54 |
| Find by id, block cache | 2.6, 2.4, 2.8 | | 3.4, 3.3, 2.8 |
| Flush, for each row | 1.01, 0.92, 0.96 | | 1.11, 0.99, 1.02 |
| Merge, for each row | 1.52, 1.56, 1.46 | | 1.14, 1.18, 1.10 |

I expected half the bytes to make a cached search much cheaper. It did not: checking each row's codes against what the page has sent costs
about what the shorter copy saves. GeoJSON and version 1 would have paid for an expansion in every search, so the cache keeps an expanded leaf
for them, and they pay only on a miss. A leaf that serves both kinds is cached twice.

## CPU of whole nodes

Operations per CPU-second on three nodes over loopback, at equal fixed rates. Before is e32bca9 with version 1. The lean rows compare it with
the same commit and coded leaves. The heavy rows compare it with a later one, which also merges for searches.

| | Before | After |
| --- | --- | --- |
| Searches, 3 million lean features: replies of 26.2 and 11.3 KB | 10,791; 12,860; 14,404 | 12,323; 12,995; 15,401 |
| Then as GeoJSON, so that both forms are cached | 7,588; 6,452 | 6,440; 6,132 |
| ... and in an earlier closed loop | 9,031; 8,814 | 8,287; 9,343 |
| Then the mix | 5,778; 5,069; 5,635 | 5,525; 4,851; 5,490 |
| Searches, 120,000 heavy features, `--memory 512MB` | 2,069; 2,572; 3,021; 1,984 | 1,889; 2,269; 2,146; 1,646 |
| Then as GeoJSON | 941 | 691 |
| Then the mix | 2,043 | 1,922 |
| Heavy GeoJSON alone, without the later merges | 599 | 547 |

So searches gained 1 to 14% and the mix lost 3 to 4%, where bytes cost least: on loopback and without TLS. Neither TLS nor a real network was measured.
The heavy map lost. In its profile, 8% was flushes that searches had asked for, which happen once. About 5% more looks like pages with stubs.
A filter over the whole map cost 22 to 44% more for version 2 than for version 1 in five runs of six, since each candidate is expanded first. Spelling out only its properties gave 3 to 50%.
Loading cost 8 to 13% more.
`scripts/bench/routes.py`, which uses GeoJSON, showed no route clearly slower.

A folder of 0.1.0 served 10,400 compact searches per CPU-second for its first four seconds, and 21,200 once those had had its files rewritten.

## Searches after edits

Edits leave a memtable and small files beside the large one. Sizes alone never merge those into it, since it outweighs them.
Each run now counts the nodes that searches visit in it, and files are merged when the visits that a merge would have saved cost as much as the merge.
A threshold on age or share would rewrite shards that nobody reads, and on all three replicas.

| | Without | With |
| --- | --- | --- |
| `store_bench --features 250000 --edits 60000`, µs a search (8.0 before the edits) | 10.4 | 8.1, 6.7, 6.5, 9.5, 7.5 |
| Three nodes after 200,000 fixes on 600,000 features: the store's share of CPU (10.7% when fresh) | 16.0% | 12.5% |
| The same, CPU a search above the fresh map's, in five periods of 20 s | 27, 27, 10, 22, 14% | 33, 19, 11, 20, 15% |

So the target of 5% is met in the store and missed on whole nodes. I had taken the store for the whole cause. But the fixes had also split 14 shards into about 30,
so more searches cross a border, and replies had grown by 13%. Those two were not measured apart.
A first setting, of three visits a row and 10,000 rows a job, showed no gain within 700,000 searches.

## Left

- The store, the tests of rows and writing them are about 30% of a search's CPU, and a third of that is waiting for a node's memory. Boxes in columns cut a
  branch from 36 cache lines to 19. Boxes of 16 bits, and hashes beside their rows, would cut a leaf's head from 19 to 7, for perhaps 2% of a search.
- A page with a stub is searched twice and coded for the reply.
- `varde export` still asks for version 1, since it orders rows by their boxes.
