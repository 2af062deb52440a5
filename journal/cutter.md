# Fine cuts for any map

## The problem

Only a loader cut towns in advance, since only it had a sample of the map. Without that, 4 million features on 24 nodes had 31 shards, where a load makes about 1,050.

| Option | Verdict |
| --- | --- |
| Each leader judges its own shard | Not built. It cannot know how large a town is of which it holds an edge |
| Sample by reading every row | Not built. Each new leader of the catalogue would read the whole map |
| Use the 64 outlines of each file | Not built. They are too few in a large shard, and uneven between shards |
| **The catalogue's leader gathers one key in 128, and applies the loader's rule** | Built |

A shard is cut only if it has twice its share of a place, against one and a half times for a load, so that the noise of a sample does not cut a loaded map again.
Nothing is cut near a shard that has just changed much, since half a town looks like a village.

## Measured

`elastic.py recut --features 4M --rate 4000`, once, on six cores that also ran tests. The 31 shards became 1,082 within two minutes, and then stayed. No checked answer was wrong.
**It left the gates:** search p99 was 27 ms in one of the seconds that we looked at, while a host made up to 2.5 cuts a second. Some seconds long after the last cut had 22 ms, so the machine has a part in that.

A host now makes 40 cuts a minute. That pace has not been measured.
