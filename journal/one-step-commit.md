# A commit to one shard, in one step

## The problem

A fix was 2.8 times as cheap as PostGIS's, and the target was 5. A prototype that served a one-shard commit in one coroutine, beside the real path, saved 17% of a fix. It left out accounts, rules, cold
disks and every refusal. The real path had over 30 coroutines with about 60 KB of frames, most of which stayed alive while the commit waited for the log.

## Options

| Option | |
| --- | --- |
| The prototype's path, with the general one behind it | Not built. Each rule would be written twice |
| **One path, in which what is rare has its own coroutine** | Chosen |
| Wait for the round first, then read, plan and vote without a break | Not built. The leader's second look-up would be warm, which is 2 µs at most, and [it gained nothing before](rounds.md) |
| A command that replicas decode without copies | Not built. Decoding takes 3.5 µs of 198, and the old command would have to stay |

A lone part's vote is the outcome, so `Ballot` makes one call, and builds several parts' commit from that call. The leader reckons its vote in one step, whose 10 KB are free again before it waits.
Refusals, silent parts and the retry keys of old releases are out of line. A lone part logs no premises. A patch is parsed at most once and merged in place, where it took a new parser, two parses and two maps.

## Numbers

Three one-thread nodes, plain builds, a shared machine at load averages of 50 to 150. Every answer was right. Allocations for a fix on one node fell from 301 to 253.

| Fixes per CPU-second | Before | After | Gain, % |
| --- | --- | --- | --- |
| Side by side on the same cores | 2,935; 3,221; 2,437; 3,294 | 3,220; 3,431; 2,525; 3,445 | 10; 7; 4; 5 |
| The same in GeoJSON | 2,799; 2,120; 2,261 | 2,632; 2,183; 2,439 | -6; 3; 8 |
| In turn | 4,315; 3,129; 3,775; 3,094; 3,935 | 4,083; 3,411; 5,105; 3,607; 4,243 | -5; 9; 35; 17; 8 |
| In turn, with the new store and HTTP layer too | The same | 5,591; 5,607; 5,843; 5,033; 4,571 | 30; 79; 55; 63; 16 |

So this gave about 6%, **a third of the prototype's gain**, which had also skipped HTTP and routing. The figure includes [lazy outcomes](forgetting-votes.md). The pieces were not timed apart, since each is below the noise.
In profiles, parsing a binary body fell from 5.0 to 1.8 µs, patching from 2.9 to 1.4, and encoding and decoding the entry from 6.4 to 4.7.

The last build, in turn with PostGIS, gave 5,205, 4,674 and 4,329 against 1,193, 1,336 and 1,286. That is **3.6 times, and a miss**. The 2.8 was of a tuned build, and this one was not tuned.

## The roofline

One profile of the last build, at 198 µs a fix. The floor is an estimate: what the kernel takes today for two requests, a round for each 32 commits, and about 0.1 µs for each miss of the cache that cannot be avoided.

| Stage | µs | Floor |
| --- | --: | --: |
| The kernel's part of two requests | 38 | 30 |
| The log's thread, and packets between nodes | 22 | 14 |
| Consensus | 10 | 3 |
| Applying on three replicas: about five rows each | 22 | 9 |
| Flushes and merges | 6 | 4 |
| The search | 17 | 5 |
| The leader's fetch and vote | 18 | 5 |
| HTTP, tokens, parsing and planning, in dozens of functions of 3 µs or less | 65 | 15 |

Five times PostGIS is about 155 µs here, so it is above the floor of 85. Most of the distance is in the last row, whose code runs once for each request, on cold caches.

Small batches overwrite zeros that the log writes 256 KB at a time. I guessed that this made syncs dear. A program that only writes and syncs 16 or 48 KB took 128 and 122 µs of CPU that way, 116 and 95 on a recycled
file, and 118 and 95 with `RWF_DSYNC`. That is 1% of a fix, so recycling was not built.

## The regression of 0.4.0 that was not found

[Conflicts had risen](cost-of-0.4.0.md) from 13, 21 and 25 to 44, 189 and 46. But each of those runs had its own seed, and the seed chooses the busiest town: the smaller that is, the more often two fixes meet. With equal seeds:

| Seed | 11 | 12 | 13 | 14 | 15 | In 1,000 fixes |
| --- | --: | --: | --: | --: | --: | --: |
| 0.3.0 | 18 | 15 | 42 | 37 | 61 | 1.02 |
| 0.4.0 before this work | 17 | 12 | 50 | 55 | 70 | 1.12 |

Seeds differ by five times, and the versions by a tenth, which is within chance for 377 events. So nothing was changed for it.

Fix p99 on nine nodes had risen by 1 ms. Side by side at 1,500 a second, the two versions synced equally often (-3 to +7%) and had the same median. Their p99 was 21 to 45 ms on that machine, so
**a difference of 1 ms could be neither seen nor ruled out**; 0.4.0's was the higher in three runs of four. The new build's median was 6 to 12% below 0.3.0's in all four.

## Overload

One run each of `overload.py`, on 500,000 features. Writes across shards completed 64% of their first peak, and hot features with timeouts 65%. Both still miss 85%.
The first had a peak of 21,306 before and 10,986 after, and did 13,551 meanwhile, so its state grew more than its backlog cost. Keeping 12 s of votes in order and in checkpoints took about 6% of it, and merges 6%.
