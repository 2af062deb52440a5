# Writing GeoJSON from rows

**Problem.** Of a GeoJSON search, 16% went to writing positions and 9% to checking that geometries are sound, which happened twice for each row. A lean feature has 20 vertices and 700 bytes of text.

Rivals ran at the same time, as one node each, on a machine with a load of 50 to 90. These are single runs. Both later rows also check geometries a word at a time.

| Digits | Searches per CPU-second | Positions' share | `feature_bench`, ns a feature |
| --- | --: | --: | --- |
| Two numbers at a time in 16-byte vectors, as before | 8,350 | 16.0% | 386, 359, 266 |
| Eight positions at a time with AVX-512, from varints to text | 9,314 | 12.8% | 222, 243, 224 |
| **A table of three digits** | 9,024 | 14.1% | 278, 247, 277 |

The second is in the commit "Write GeoJSON positions eight at a time, and check geometries by words". It takes about a fifth of the instructions, and I expected a fifth of the time.
But each step is one long chain of dependent instructions, and the profile showed hardly any overlap between steps. I guessed that loads were waiting for earlier stores, and a small test disproved that.
Its lead of 3% does not pay for a second writer that only some processors run.

A page of up to about 100 KB of rows is now written in one step, before any of it is sent. So the writer's own check can fail the request, and the separate pass is left out.
That pass was 6% of a search on three nodes. The gain was not timed by itself.

## Left

The target needed 44% off a search, and these changes are well short of it.

- Writing all of a page's positions in stages, instead of feature by feature, would let the vector code run at its throughput.
- About half of the pages on three nodes came as compact rows, which cost 7% to read. They are asked for whenever another node leads the shard, even if the local replica then answers.
- Sorting takes 4%, and page faults up to 4%.
- Caching the text would remove the writing, for 2.4 times the memory in a prototype.
