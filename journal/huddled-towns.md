# Towns that had stayed on one team

## The problem

On 120 machines the day had a search p99 of 30 to 60 ms in most seconds. Then the towns changed, and some searches waited 20 s, for 25 s on end. Only three machines were saturated, and they were one team.
The new busiest town had over 25 shards, and much of it was on those three.

It was no exception. **Ten minutes after the load, half of all runs of 16 shards had seven or more on one host,** where the layout allows one or two. [Teams were kept apart](spreading.md) in the planner's tests, and not in the map that we measured.
We had not looked at a real map's layout after any earlier load, so those runs may have had the same.

- The pieces of a cut begin on their parent's team. The loader waited until the numbers of leaders were even, which handovers bring about in seconds. It began 12 s after its first cut, while 5,000 moves were under way.
- A shard with data moves within the allowance of six copies a second. That is two shards, so the rest would have taken over an hour, and other tidying competed for it.
- Once the town was busy, its leaders split their shards further, and the pieces left at that same pace.

A map of 20 million features spreads in time, which is why [the villages](villages.md) did not show it.

## The remedy

From 64 nodes the loader also waits until adjoining shards share at most one node. A huddled shard moves before other tidying, and its copies count for a quarter beside clients and a sixteenth without.
We did not lift the allowance for them, since [moves without one](the-day-on-120.md#what-we-learned) saturated the catalogue's leader.

## The question for 450 machines

**With the layout really in place, swamped leaders spared and the tuned build, are three days inside the gates, under villages too? Where is the limit then?**
Only a load of that size shows whether the shards spread before it, and 450 machines have not been run since those changes.

**The shards spread, and the gates were missed** ([the table](where-the-time-goes.md#three-days-on-450-with-towns-really-spread)). Spreading took 75 s of the load. An operation then cost more than on the last visit, and the median machine ran out of room.
So the huddles were not why 450 machines had collapsed under a village, or not the only reason. The day on 120 has not been run again.

## The question for 120 machines

**With towns really spread, is the day inside the gates on 120? Which messages do peers exchange, and what paces the rebuilding of a lost zone?**
The last visit missed the first by one huddled town, and rebuilt at 60% of the pace that is asked. Both depend on machines that are short of time, which one large machine does not imitate.
