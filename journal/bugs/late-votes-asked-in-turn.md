# A wide commit that was nearly out of time got 504 without a fault

- **Found by** the simulator: `ContendedMap.KeepsItsPromisesThoughNodesAreFarApart`, once other fixes had moved its seeds.
- **Cause,** by the code. A last try's votes are cut short, and 0.7 s is kept for asking what became of them. The shards were asked one after another.
- **Fix.** They are asked side by side.
- **Test.** The one above, unchanged. Any change moves its seeds, so its passing says little.
- **Cost.** More inquiries, where the first would have settled it.
