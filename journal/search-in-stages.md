# Searching a store in stages

**Problem.** Walking the trees, testing rows and writing them took 17 of a cached search's 43 µs. Each row went through a chain of calls, with
several branches that no processor can guess. A prototype that cached leaves as they are sent had brought 20 µs down to 7.

The figures below are of one node with 1.5 million lean features and 96 clients. The rivals ran at the same time on the same two cores with the same seed,
on a machine with a load of 45 to 75. Each figure is one run of 6 s. "The store" is everything under `search_slice` in a profile.

| | Before | **In stages** | In stages, with leaves as they are sent |
| --- | --- | --- | --- |
| Searches per CPU-second, all cached | 23,402 | 25,854 | 27,600 |
| ... another seed | | 24,139 | 25,239 |
| ... and another | 22,398 | 26,249 | |
| The store, µs a search | 16.8; 17.8 | 12.3; 12.7; 12.4 | 11.5; 11.1 |
| The mix | | 14,778 | 14,942 |
| Searches with `--memory 128MB`, from the page cache | 15,268 | 17,083 | 15,254 |

## What was kept

- **Stages.** Trees only queue leaves. A leaf's boxes and lifetimes are then tested eight and four at a time, with AVX2 where the processor has it, and rows are
  matched and written in batches. The test also says which boxes are strictly inside the area, and those rows skip the predicate.
- **The check that a geometry is sound** came before a shortcut that gives the same answer either way. It now comes after, which took it from 2.8% of a search to 0.5%.
- **Sorting** moves 16 bytes a row instead of 72.
- **The memtable's tree** has the same columns, 32 entries a node, and chooses a subtree with vectors.
- **Recent changes come from the memtable's end.** Each slot knows the newest time up to itself, so validating a receipt looks at the last few slots. Nothing then builds a tree of history.

One copy of the vector code serves all processors, through the compiler's vector types and target clones. Three small functions did not need a library.

## What lost: leaves as they are sent

The commit "Cache coded leaves as they are sent, and copy runs of rows" has it, with eviction, client ids, stubs and history. It gained 5 to 7% on cached searches and 1% on the mix.
But making such a leaf costs half as much again as unpacking one, so it lost 11% once the map was larger than the block cache, as a national map is.
Everything but a plain page also had to put features together again: counts, filters, sorted pages, and the roster of a fix.
Making only hot leaves so would cache them twice, for 1% of the mix.

I had expected it to save 5 µs, and it saved 1. A third of what is left is waiting for memory, which the layout hardly changes. Rows that need an exact test, pages
of over 1,024 rows and searches across a shard's edge take another third.

## No help

- Huge pages: the store's share was 30.7%, against 30.6%.
- Starting all queued leaves' misses together, instead of branch by branch, moved the share from 32.7% to 31.1% and the rate not at all. It stayed, since it is no more code.

## The mix

Three nodes, three seeds, at a load of 125 to 267, which made rates swing by a third. Before and after: 3,882 and 5,195; 3,075 and 3,305; 4,712 and 5,044 per CPU-second.
The store's share is steadier: from 21.1 to 20.2%, 19.4 to 15.6% and 20.3 to 17.2%. So the mix gains about 5%, against a target of 28%. It has not been timed on a quiet machine.
