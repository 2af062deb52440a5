# Opening a revert failed with 503 when a shard was slow to vote

- **Found by:** a seed of the simulator, with no fault and a cache of 64 KB.
- **How it showed:** "The commit took longer than recent versions are kept", after 0.45 s of a window of 5 s.
- **Cause:** A shard that needs over 50 ms to check a read refuses as it does for a clash. The opening took every such refusal for a base that had been cleaned away.
- **Fix:** It gives up only if the base is below the horizon, and otherwise tries again.
- **Test:** Seed 851 at the time. It has no script of its own.
- **Cost:** None.
