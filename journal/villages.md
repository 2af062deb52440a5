# A village as the busiest town

## The question

**What do a village's hosts spend their time on while they are saturated, and why does the trouble spread and last? What does each remedy gain?**
450 machines collapsed under one ([the table](where-the-time-goes.md#three-days-on-450-with-readers-and-ten-peers)). 64 slowed nodes on eight cores starved their own load generator, and there a packet is cheap.
120 machines with a map of 20 million features are the smallest cluster in which a village's shards get as much traffic, and as many readers, as on 450. Two visits cost 92 core-hours.

## What it was

They collapsed too, at 54,000 operations a second. We had suspected the fixes, and splits with too many voters. Both were there, but **most of a hot leader's work was searches that its copies had passed back to it.**

- It sent 10 to 35 MB a second to its peers, where the median host sent 1.5.
- Its followers passed on up to 1,700 searches a second, and answered 50 to 300. A busy leader's grants come late, and list many unsettled parts. Each search that they did not cover went to the leader, whose grants then came later still.
- Once all copies were as busy as the leader, callers sent it everything. Hedges went there too.
- As a fix took longer, half to three quarters of its commits conflicted, and each tried again at once.

A machine that is fully used loses a quarter of its time to its host, so it has less room than its load suggests.

## The remedies

A leader that states a load of 88% is *swamped*. It is the one host that all of a shard's copies and commits depend on, so it is kept for grants and commits.

| Remedy | What it does |
| --- | --- |
| Waiting | A copy keeps a search that no grant covers yet, for up to 1.5 s while a swamped leader's grants keep coming. How old an answer may be counts from the search's arrival, as the promise does, and no longer from each look |
| Choice | Copies take most searches of a swamped leader's popular shard, even if they are as busy. Nobody hedges to a swamped host within 750 ms |
| Turns | While over 15% of a host's fixes conflict, a search with `Varde-Read: leader` waits for the fixes that have searched nearby to end |
| Layout | Villages are cut down to 1,000 features, and a place is copied to 40% of the hosts in place of 25 |

One run of each, on the same machines, each with a new map. 66,000 operations a second for 70 s, in which the busiest town changes twice among the villages of rank 310 to 312, of 353. All have the new count of an answer's age.
No checked answer was wrong, of about 19,000 in each.

| | Search p50; p99, ms | Fix p50; p99, ms | Failed | Conflicts | Sent again | Machine time, µs |
| --- | --: | --: | --: | --: | --: | --: |
| None | 12; 9,044 | 59; 33,554 | 8,280 | 181,532 | 315,989 | 1,214 |
| Waiting | 3.3; 105 | 19; 332 | 2 | 22,128 | 1,825 | 1,022 |
| Choice and turns | 4.1; 100 | 25; 479 | 0 | 13,496 | 4,085 | 1,049 |
| **Waiting, choice and turns** | **3.0; 60** | **16; 170** | 0 | 7,121 | 592 | 991 |
| Those, and the layout † | 3.8; 75 | 22; 207 | 0 | 7,976 | 759 | 1,032 |

† On a map that had already served a run at 54,000, whose search p99 was 39 ms.

Either half breaks the circle, and together they make a change of towns cost about three slow seconds. Choice and turns were not run apart.
**The layout gained nothing,** and makes more searches cross shards, so it was taken out again.

Turns cover a search's box and half as much again on each side. Whole features would be exact, but one river would then make a row of blocks take turns.
In the simulator, twelve fixers of two houses went from more conflicts than commits to under a tenth as many.

**On 450 machines they were not enough** ([the table](where-the-time-goes.md#three-days-on-450-with-towns-really-spread)). There the median machine had no room either.

On three saturated nodes they did harm, since [the voters swapped their searches](flat-profile.md). Where every node has every shard, the choice is now as before, and below five hosts no follower waits. Nor does a search without a token, which took twice as long in the simulator. The table above is from before those conditions.

## Not built

Further readers for a shard that has become hot. Through the catalogue they would come after about ten seconds on 450 hosts, and splitting takes less.
Readers of a whole village would end the crossing, but each would have to apply all its fixes: by our count a fifth to half of a machine.
