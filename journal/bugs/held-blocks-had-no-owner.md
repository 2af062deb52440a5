# Steady fixes and splits of a cold map filled the cache past its budget

- **Found by:** two independent testers (models).
- **How it showed:** 300 fixes a second on a map that was not in the page cache got dearer by the second, until every node was saturated. Splitting cold shards took a node with `--memory 64MB` to 484 MB.
- **Cause:** All of a store's commands and folds shared one holder of blocks. Every miss restarted the timer that released it, and its limit only doubled. Nothing bounded the stores together, and eviction walked all held blocks.
- **Fix:** [Each piece of work has its own holder](../held-blocks.md), and the cache bounds them together.
- **Tests:** `HeldBlocks.*` and `ColdMap.StaysWithinItsCacheUnderSteadyFixes`. Every seed of the simulator now fails a host whose cache stays at one and a half times its budget for a second.
- **Cost:** Readers that each need most of the cache take turns.
- **What failed:** The first version let a resting reader keep its turn for 0.2 s, which stalled hosts with tiny caches.
