# Wide requests without the slowest host

## The problem

On 120 machines a new workspace of [the office](the-day-on-120.md#the-office) took 350 ms at the median and 1.4 to 5 s at p99, where the aim is 250.
A tenth of those machines lose a quarter to a half of their time. By the code, these were the rounds over all hosts, each of which lasted as long as its slowest:

| Request | Before | Now |
| --- | --- | --- |
| First page | The clocks, and again if a host was silent | One brief round |
| Description | The totals; the lists; a message to each shard that was left | One brief round |
| Workspace | The clocks; the lock; the lists; each shard that was left | One brief round, and another beside the pin and the commit |
| Schema | The clocks; the traits; the traits again with lists; each shard that was left | One brief round, and **one that waits for all** |

Lists were needed whenever a shard changed hands during a round, and 40 did each second.

## Choices

A *brief* round waits for two thirds of the replies, and then as long again, or 20 ms for each level at least. A branch whose relay is late is asked again by its next host.
Relays now ask up to 32 hosts, so 450 need two levels in place of three.

| Question | Chosen | Not built |
| --- | --- | --- |
| How long is brief | By the other replies, so that far zones need no setting | A fixed time |
| The present | [Sums of keys for each team](../src/shard/README.md#the-present-without-the-slowest-hosts-coordinatorsearchhost_clocksh), on which a majority of it agrees | The teams in the catalogue's map. It lags, and tombstones do not say where a group's children went |
| A workspace's base | Every host is told to commit above it, but the late ones are not waited for | Followers that stand in. A leader chooses a commit's time before it hears from one, so they cannot |
| A description | The last whole answer makes up for what is missing. Every host gets it, at most about every 10 s | Each node's own last answer, which on 450 nodes is minutes old |
| A schema | It asks for lists at once | Followers that stand in. Both would have to read their unapplied entries, and files that they have never surveyed |
| Follow-ups through the tree | Not needed: a description and a workspace no longer have any, and hosts already survey their own shards | |

**What is weaker, though neither was promised.** Both apply only above 32 hosts.
A commit that is sent after a workspace has opened can lie beneath its base, if its leader has still not heard of that base, and its clock is behind or its receipt was overtaken. The workspace then shows it.
And an extent can lack what a late host has gained in the last 30 s, or a count include what was deleted then. Pins, reverts and backups wait as before.

## Measured

`scripts/bench/office.py --seconds 30`: 60 nodes on eight cores, with data in memory and 694 shards. Six nodes stand still a quarter of the time, for 20 to 300 ms.
The mix is at 1,500 operations a second, and each request was made about 120 times in a run, so its p99 is nearly the longest. Milliseconds, in each run. The builds also differ by other work of that day.

| Request | p50 before | After | p99 before | After |
| --- | --- | --- | --- | --- |
| The collections | 84, 116, 127 | 22, 23, 22 | 291, 426, 274 | 186, 119, 65 |
| Description | 7, 8, 7 | 22, 23, 22 | 377, 373, 369 | 199, 76, 64 |
| Schema | 9, 9, 9 | 66, 98, 92 | 590, 614, 455 | **414, 442, 328** |
| First page | 4, 4, 4 | 5, 7, 5 | 504, 385, 283 | **262**, 186, 127 |
| Workspace | 195, 227, 197 | 46, 45, 44 | 614, 672, 520 | **279, 496**, 188 |
| Its conflicts | 6, 7, 5 | 24, 24, 23 | 356, 557, 438 | **258**, 98, 205 |
| A search of the mix | 0.4 | 0.4 | 120, 110, 141 | 49, 131, 122 |

No checked answer was wrong. Three medians rose. We infer that the request before each used to wait out the stall, so that it began in a calm moment.
Opening a layer still waits for all hosts once, now at its schema, so its median is no better.

## What is not solved

- **The p99.** One request in 40 arrives at a node that is standing still, and a workspace also needs the catalogue and its record's shard. Those are the waits that searches and fixes have too.
- **A schema** has every acknowledged write, and so waits for every leader.
- **Links.** Of 59 possible, the mean node used 52 before and after. At this size the tree and the ring alone need about 40. It was not measured on more nodes.
