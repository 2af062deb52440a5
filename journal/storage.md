# How versions are stored

**Problem.** A search of 100 features should cost tens of microseconds however many old versions are pinned, on nodes
that hold many times their memory, in shards that split under load. Earlier measurements had ruled out a key-value store
with one lookup a feature, at 5 to 25 times the cost of a packed R-tree with the features in its leaves. That left four
questions: where old versions go, how a version ends in an immutable file, how large leaves are, and whether to compress.

All figures are from `store_bench`, on one core of a shared machine where the same run varied by up to 1.6 times. Two
numbers are two runs. Commit 986e8aa has every option below behind an environment variable.

## History apart, or in the same trees

250,000 features, each updated 10 times with every version pinned. "Inline" merges ended versions into the live
trees, where nodes still prune by lifetime.

| µs | Apart | Inline |
| --- | --: | --: |
| Live search before the updates | 12, 20 | 12, 13 |
| Live search after, block cache | 23, 20 | 131, 142 |
| Live search after, page cache | 47, 33 | 326, 281 |
| Search of the snapshot, block cache | 93, 61 | 53, 59 |
| Update, on the loop | 1.9, 1.8 | 5.6, 6.3 |

**Chosen: apart.** I had hoped that lifetime bounds on nodes would rescue the inline layout, since it saves a copy.
They cannot: a feature's versions sort side by side, so nearly every leaf holds one live row and nothing is pruned.
The same effect remains inside history. A snapshot search pays for the other pinned versions of its features, 3 to 4 times
in the store at ten versions each. Through HTTP that came to 1.4 to 1.7 times, so I did not go on to sort history by
time within small areas, which is the next thing to try.

## Ending a version: bitmaps, not tombstones

Not built both ways. With tombstones a search must merge runs by id, and a moved feature needs a tombstone at its old
place. A write has to find the old image anyway, to validate and to copy it to history, so setting a bit in passing is free.
It also gave splits for nothing: both halves keep the files and mark the other's rows. The price is that a merge must carry
over the bits that were set while it ran, through a map from old row to new.

## Leaf size and compression

1 million lean features of 230 bytes. The cache holds leaves unpacked, so a cached search cost the same with every
codec (14 to 29 µs, all noise). "Miss" is a search with an empty block cache and the file in the page cache.

| Codec | Leaf | Bytes a feature | Miss, µs | Find by id, miss, µs | Flush, µs a row | KiB that a cold search caches |
| --- | --: | --: | --: | --: | --: | --: |
| None | 2 KB | 266 | 52, 46 | 6.9, 6.4 | 0.70, 0.55 | |
| None | 4 KB | 262 | 37, 45 | 6.6, 10 | 0.70, 0.64 | |
| None | 8 KB | 260 | 50, 41 | 7.5, 7.8 | 0.66, 0.63 | |
| None | 16 KB | 259 | 35, 39 | 7.8, 8.5 | 0.62, 0.54 | |
| LZ4 | 2 KB | 162 | 69, 58 | 8.7, 7.4 | 1.2, 1.1 | 94 |
| **LZ4** | **4 KB** | **145** | **51, 55** | **7.3, 8.5** | **0.98, 0.86** | **114** |
| LZ4 | 8 KB | 134 | 80, 56 | 13, 8.8 | 0.77, 0.87 | 149 |
| LZ4 | 16 KB | 129 | 95, 73 | 16, 12 | 0.95, 1.3 | 207 |
| Zstandard 1 | 4 KB | 128 | 170, 156 | 15, 19 | 1.8, 2.0 | |
| Zstandard 1 | 16 KB | 111 | 213, 202 | 34, 32 | 1.1, 1.4 | |

From the disk itself every layout took 1.6 to 5 ms, and the noise hid any order among them.

Features have since moved to [coded leaves](coded-leaves.md), and LZ4 remains for Varde's own records.

**Chosen: LZ4 at 4 KB.** It costs about 12 µs on a miss and lets the page cache hold 1.8 times as much, and a miss of
the page cache costs fifty times more than that. I expected little from it, because coordinates are already packed. The
gain is in what neighbours repeat, such as property names, and the high bytes of ids, boxes and timestamps. Generated
properties may repeat more than real ones. Heavy features shrank only from 2,668 to 2,246 bytes, for three times the
merge cost and a miss of 283 µs instead of 167, so leaves of fewer than four rows are stored plain.

## What did not work

- **Size classes.** I first sorted features into three classes by extent, so that a river would not stretch a leaf of
  houses. A cold search then cached 114 KiB instead of 99, since it had to descend three trees. A river stretches only its
  own leaf, which the search has to open anyway. Removed.
- **Prefetching children, and huge pages.** A search takes 5 µs from the CPU's caches and 21 from memory, so I tried
  both. Three runs each: 17-21 µs plain, 15-20 with prefetching, 15-21 with huge pages. I dropped both as
  noise. A later profile of whole nodes brought wider prefetching back (97515e7), and prefetching the blocks of a binary
  search took finding an id from 2.9-5.3 µs to 2.2-2.3.
- **One read for each leaf.** Reading neighbouring leaves together took a search from the disk from 3.1-5.4 ms to
  2.4-3.7 ms, in four paired runs. Kept.
- **Merging history by size alone.** In the first run on a real node, 430,000 of 1.2 million versions that no pin saw
  were still there after clean-up had settled. A merge can mix young versions with pinned ones, and they are then too small
  a share of the file to be worth a rewrite. Files on either side of the horizon are now merged apart.

## The bug that the model found

The test against a plain list of versions lost one or two rows after a restore, in 7 of its first 12 seeds.
`LZ4_decompress_safe` may write junk anywhere in the room that it is given, past the size that it returns. A bitmap of dead
rows is shorter than its run when the last rows are alive, so the junk killed them. None of the hand-picked cases met it.
