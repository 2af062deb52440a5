# A change costs what it changes

## The problem

One split of an empty shard took 4 to 7 times as long among 6,000 shards as among 200. Any change set off walks over all of a host's replicas.
Under the day, each commit also kept its shard's three replicas on whole ticks for four seconds.

## What changed

Shares of the loops' samples, on 12 nodes with 2,200 shards and 450 operations a second each, on a crowded machine. One profile of 20 s each, with the same seed.

| Work | Now | Before, % | After, % |
| --- | --- | --: | --: |
| The survey of peers and digests | Each replica's part is taken out and put back when it changes | 0.85 | 0.04 |
| The heartbeat | It looks for trouble only in replicas that lack a leader, a state or a sound vote. Quiet shards report less often | 2.4 | 1.1 |
| The budget's review | Replicas are indexed by their oldest batch, and listed when they want a checkpoint | 0.6 | 0.2 |
| Shards' ticks | With over 32 awake, one that has little to do gets a whole tick every 2 s | 2.7 | 2.0 |
| Counting unflushed bytes | Only after an entry or a checkpoint | 0.8 | 0.2 |
| News of a quicker follower, and finding replicas in a flush | A group heeds it when it next sends, and is found by a hash | 0.5 | 0.2 |

That is about **4% of the loop,** which is less than two runs differ by. Packets between nodes stayed at 1.0 for an operation, and 1.3 with bare acknowledgements.

| Shards on three nodes | A split, ms: before | After | An idle node, % of a core: before | After |
| --: | --: | --: | --: | --: |
| 232 | 9.1, 6.2, 5.9 | 7.4, 5.4, 5.2 | 0.4, 0.3, 0.3 | 0.3, 0.3, 0.3 |
| 2,062 | 16, 15, 15 | 7.7, 7.4, 6.9 | 0.8, 0.8, 0.7 | 0.5, 0.5, 0.6 |
| 6,092 | 40, 40, 40 | 9.6, 10.5, 10.3 | 2.0, 1.9, 1.9 | 1.1, 1.0, 1.1 |

Those are three runs, with the two builds side by side.

## What is left

- **Standing grants,** at 4% of the loop. Each is a walk through a leader and a follower that are not in the cache. One grant for all of a host's unchanged shards would end that, but needs a lock on the whole host, and a chain of messages without a gap.
- The budget still looks at every replica while memory is short, and once a tick while the log is over its limit. So do a peer's death, the list of laggards, and the first canvass after an election.
- **Packets,** for each operation in the first profile: entries and their answers 0.42, crossing searches 0.23, grants 0.14, votes, outcomes and fetches 0.09, pings and heartbeats 0.05.
  Bare acknowledgements add 0.3, and only traffic in the other direction avoids them.

## The hot city's commits

2,500 commits a second on 12 nodes that have time to spare, with the gap between rounds forced. One run of 6 s for each row. The aim was 0.6 packets and 0.3 syncs, with a p99 of 25 ms.

| Gap | Packets | Syncs | Fix p50; p99, ms |
| --- | --: | --: | --- |
| The pacer's own | 2.07 | 1.69 | 2.3; 6.6 |
| 12 ms | 0.82 | 0.45 | 8.3; 16 |
| 18 ms | 0.66 | 0.34 | 12; 23 |
| 12 ms, and a round's groups prefer a follower that it has asked already (`1707300f`) | 0.92 | 0.50 | 10; 21 |
| 18 ms, likewise | 0.64 | 0.31 | 13; 24 |
| 30 ms, likewise | 0.45 | 0.20 | 19; 36 |
| The pacer's own, on loops three times as slow again. Two runs | 1.69, 1.70 | 1.00, 1.09 | 12; 59 and 9; 35 |

So the aim lies just at the gate, and the only way there is to wait. **We left the pacer as it is.** A host with time to spare would make every commit five times as slow, to save time that nobody needs.
But the last row suggests that slower hosts wait too little, or hedge too soon. A longer gap there is untried. Sharing followers gained nothing, and was taken out.
