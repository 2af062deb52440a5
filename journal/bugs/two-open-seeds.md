# Two seeds of 100,000 that are still open

- **Found by** the simulator, at `28b494c`. No fix was tried for either, and they have no test but the seed.
- **80,734**, an upgrade seed. A search with `properties=c` saw null, the field was absent by the time of the commit 44 ms later, and the commit landed. The cause was not found.
  Merges take a null for an absent field, so a workspace's landing is the first place to look.
- **69,545.** In the middle of a move, a shard had four voters. One lost its disk, and one restarted in doubt. The two sound ones are no majority, so by the trace it waits for an operator.
