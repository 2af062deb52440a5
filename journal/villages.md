# A village as the busiest town

## The question

**What do a village's hosts spend their time on while they are saturated, and why does the trouble spread and last?**
450 machines collapsed under one ([the table](where-the-time-goes.md#three-days-on-450-with-readers-and-ten-peers)). 64 slowed nodes on eight cores starved their own load generator, and there a packet is cheap.
120 machines with a map of 20 million features are the smallest cluster in which a village's shards get as much traffic, and as many readers, as on 450.

**Then: what does each remedy below gain there?** The same 120 machines, with a new map for each.
