# The seeds of 0.4.0, and the last wrong answers

**Problem.** No large set of seeds had been played since 0.3.0, and the README listed seven wrong answers, six without a test. These were played up to 0.5.0, from 7,000,001 on:

| Commit | Seeds | Requests | Wrong answers | Waits and refusals |
| --- | --: | --: | --: | --: |
| `798afb31` | 47,802 | 41 million | 3 | 19 |
| Four in between | 34,735 | 30 million | 0 | 15 |
| `b81a2411` | 12,863 | 11 million | 0 | 3 |
| `e34c56c0` | 5,121 | 4 million | 0 | 0 |
| `f963bcd2` | 4,133 | 3.6 million | 0 | 1 |
| `c3665388` | 1,781 | 1.6 million | 0 | 1 |
| `a0d2430a` | 21,279 | 19 million | 0 | 23 |
| `51eec3c5` | 17,978 | 16 million | 0 | 3 |
| `0924bfea` | 27,679 | 25 million | 1 | 6 |
| Two in between | 24,461 | 22 million | 0 | 3 |
| `7c4f574f` | 17,101 | 15 million | 0 | 2 |
| `c25d4730` | 21,911 | 20 million | 0 | 2 |
| `6a8d561d` | 16,542 | 15 million | 0 | 0 |

## What the seeds found

Seeds are of `798afb31` unless another commit is named. Each fix has a script that failed without it, unless the row says otherwise.

| Seeds | Fault | Fix |
| --- | --- | --- |
| `--archive` 7003238, 7029943 | **Wrong answer.** A restore dropped a version when shards merged | See [archive.md](archive.md#what-went-wrong) |
| 7047130 | **Wrong answer.** A founder came back from an image of its days alone. A wide search asked every host that it knew for the time, which was itself, and was later answered from that old snapshot | A host asks the shards instead, until the catalogue has answered it |
| `--archive` 7009298, and three more | With no fault, a search waited 8 s and got 503. It named its shard, which then split, and the new half's leader passed it to its follower of the old half | Only a follower that has the key takes it |
| `--archive` 7043458; 7101006 at `96d6ed4f` | A lone editor held, rebased, and still got 409. A commit had its vote before the hold, and its time after the listing. Asking shards for the present waits for such commits, but asking hosts does not | A hold waits for them, for a second at most. That is one more round. Two earlier scripts missed the race, since a hold already waits for commits that come before its record is written. The seeds cannot be replayed with the fix |
| 7011480, and several more | A count was unanswered after 10 s, since a shard that was merely late earned it more time | Mended in three of the five seeds that were replayed. No script |
| 7023099, `--indexes` 7018321, and others | So were a later page by distance, a pin, an opening and the start of an archive. Each step had a deadline of its own | They share one. Only the opening has a script |

Not fixed:

| Seeds | What happens |
| --- | --- |
| `--indexes` 7051968, 7071737, and others | Under faults, a transaction, revert, count or search by distance is unanswered after 10 s. Not traced. Most of these clusters have accounts, but my guess that signing in takes the time was wrong for the admin's token |
| `--destroy` 7050753; 7090300 at `61ec849f`; 7123276 at `af34817f` | A voter that was cut off, or had a slow or full disk, had never had a copy of a new shard when another was destroyed. The shard waits for an operator, although nothing rebooted |
| `--destroy` 7016845, 7051817 | Overruled shards were still closed when the checker began to demand progress |
| `--destroy` 7123287 at `af34817f` | The new check for 0.3.0 waits for a silent node, so during an upgrade `trust-disk` took 4 s on two threads, half of it in that check. Four in turn outlasted the checker's patience |
| 7134892 at `b81a2411` | During a move, one voter was away, a second restarted in doubt, and the third lost its disk. With all three running, two shards still waited 20 s after the healing. Not traced further |
| 7133782 at `af34817f` | With a recent window of 2 s, a page that came 1.98 s after the first got 410. Why the checker expected more is not traced |
| `--destroy` 7152873 at `b81a2411` | During an upgrade, an overruled shard was still closed. That slower `trust-disk` may be the cause |
| `--zones` 7099916, 7107867 | A pin of the whole map took over 5 s after a zone was lost. In the second, every shard had a leader. Not traced |
| 7002773; 7106379 at `96d6ed4f` | Histories got 503 for "the nodes' clocks keep changing" 12 s after the healing. Clocks had raced, and the simulator does not set them right, so probably no majority agreed |

## Traced afterwards

Each fix has a script that failed without it, unless the row says otherwise.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 7134892 | Not the voting: two of three disks were really gone. A new leader of the catalogue showed a node with an empty disk as up, with nothing waiting, so the simulator replaced the next, as an operator would | The roll call's count is used |
| 7123276 | The voter heard that the new shard's parent was dissolved before it heard where that parent came from, and the chain of vouching ended at the tombstone | It passes through. 7050753 and 7090300 were not replayed |
| 7107867 | The only other survivor needed snapshots. Four are fetched at once, in order, and each parent that waited for its child held a place for 1.5 s before it named that child | It names it at once, and stopped shards go first. Twelve such shards took 6.0 s, and now under 3. Only the two together have a script. 7099916 also waited 4 s for a snapshot |
| None | A workspace's base, GDAL's notes, dates or a sign-in were awaited first, and the main step then had its full time: 13 s in all | They count towards it. The first two have scripts |
| 7140533 | Probably the count that checks a search by distance for gaps, which puts off its own deadline | It cannot. By reading only |

The slow transactions and reverts were not traced. In 1,272 seeds with a note of every answer over 8.7 s, no transaction took more than 8.9 s.
A timer around every request would end the whole kind, but costs the usual path an allocation, and must know each request that may take longer. It was not built.

Later seeds found two more things. Neither is fixed or has a script.

| Seeds | What happens |
| --- | --- |
| 7173217 at `c3665388`; 8001609 on an earlier build | One turn took over the simulator's 25 ms. In the second it applied a merge |
| `--archive` 7168292 at `f963bcd2` | A lone voter's disk went back together with its note. It went on alone, found that out, and stopped for good. That looks like the fault model's clone, which the simulator should not play |

## Replayed

At `8f589a25`, 25 runs were played again: the seeds above that are not fixed, and those of [open-bugs.md](open-bugs.md). 23 pass. That is weak evidence, since a seed's faults move with the code.
But 1,882 new seeds, from 41,000,000 on, met no wait or refusal either: 900 plain, 300 each with `--zones`, `--indexes` and `--archive`, and 82 with `--destroy`.
The other two, 29003534 and `--rules` 29005290, were the 504 of a keyed refusal that had only 1.5 s to be recorded.

## The README's rows

| Row | Outcome |
| --- | --- |
| `track.area` and versions of PROJ | [Fixed](fixed-conversions.md) |
| Reads from before a mending | [A mirror is refused](closed-after-an-override.md#reads-of-the-time-before-the-mending). Pins and history are not, since a harmless override would then end them |
| `trust-disk` beside 0.3.0 | Refused by an upgraded node. 0.3.0 itself cannot be made to. The price: a reboot beside a dead node during an upgrade now forces the shard's other nodes to upgrade |
| A GIS client's list | A refusal would keep these clients from every layer while the catalogue is away, and telling every shard would stop new collections while any shard is. Both are promised to work |
| Two copies of one export | The test shows that the second copy has the bytes of a second round in the first. A file's inode tells nothing, since `cp` keeps it and editors replace it |
| Wrong clocks at a start apart, or in an upgrade | The only refusal is to take no commits without a majority of all nodes |

A second model reviewed these again. It [refused the torn past](closed-after-an-override.md#reads-of-the-time-before-the-mending) and [narrowed the list](descriptions.md#a-gis-clients-list), and agreed about 0.3.0 and the two copies.
It disagreed about a start apart: those nodes know that no majority has set their clocks, so they could report that span, and its dates could get 400 while commits go on. That is [now built](majority-time.md#a-start-apart).

What is left of them is in [fault-model.md](../docs/reference/fault-model.md).
