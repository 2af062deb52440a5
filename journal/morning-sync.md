# The morning's sync

## The problem

A sync fetched every row of its district to the coordinator, to hash it there. With nothing to send, 50,000 features cost 58 to 75 ms of processor, and 21 slowed nodes finished 20 syncs a second.

## Options

| Option | Verdict |
| --- | --- |
| Sums in the nodes of the stored trees | Not built. It would also make a first sync cheap, and read nothing cold. But every merge would hash every row, a filter could not use them, and neither could a sync with changes, which needs the cells of the sketch |
| Sums for fixed cells, in memory | Not built. The cells on a district's border must still be read: by arithmetic a tenth of it, and more where shards are small. The same two objections hold |
| Compare counts only | Not built. The checksum is what proves at each sync that a copy is the snapshot |
| **A leader keeps the sketch of each query that it has been asked** | A tablet asks the same each time. It works with filters, and with changes |

A kept sketch has 3 KB, and a shard keeps 512 for 100 hours. It is brought up to date by toggling the versions that began or ended since, which the trees find by their bounds. That needs history, so
the leader does it four times in a recent window. No hook in the path of a commit was needed. Any command that is not known to leave the past alone drops all sketches.

Its width is 240, which folds to 30, 40, 48, 60, 80 or 120, so the reply is hardly larger than before and no client changed. A copy that may lack over 466 features has the shards pass over the area again. One with over 2 MB of news gets pages, as before.

**Sketches are only in a leader's memory.** After a change of leader, a split or a merge, a district's next sync pays for one pass at that shard.

A sync or a poll of up to 64 shards now guesses its time, as searches do, and so takes one round. A sync took at least three, and then one for each 2,000 rows.

## Measured

`scripts/bench/morning_sync.py --seconds 10`, on eight quiet cores. Its 21 nodes cut 4 million features into 1,025 shards, so a district has 8 to 23. The nodes are idle for the first three rows.

| One run each | Before | Sums | And a guess for more shards than hosts |
| --- | --: | --: | --: |
| A district's first empty sync, ms of all nodes | 75 | 16 | 16 |
| A later one | 58 | 4.1 | 2.8 |
| An empty poll; a search of that box for 100 features | 4.8; 5.2 | 3.8; 4.3 | 2.4; 3.5 |
| Syncs a second at the peak, beside the day | 20 | | 555 |

Half of what remains is the kernel, waking a dozen idle nodes. So the cost now follows the number of shards.

Three more runs gave 13 to 16 ms for a first sync, 2.2 to 2.9 for a later one, and 2.1 to 2.8 for a poll beside 2.6 to 3.4 for the search.

**Overload is not solved.** When three times the peak asked, 65, 86 and 70% of it was done, with 3, 3 and 9 bad seconds of the day. The old code did 101% of a peak that was 16 to 28 times lower.
With two syncs at a time on a thread in place of four it was 32%, and no bad second. The peak itself moved between 240 and 690 a second within one run. We suspect that saturated hosts move their leaders, which then lack the sums.

## A new leader lacks the sums

The suspicion was right. In some seconds 5 syncs finished on nodes that were 60% busy, and nearly all slow ones waited for one or two large shards whose leader had just changed. Each sync made its own pass there, in a tenth of the loop.
They filled every host's window, and the passes made the new leader look saturated, so the shard moved again.

| `--seconds 10`, each run | Of the peak | Syncs done | Bad seconds of the day |
| --- | --- | --- | --- |
| Before | 86, 163% | 4,800; 4,600 | 9, 10 |
| Two syncs on a thread | 27% | 2,000 | 0 |
| Syncs of one district share a pass | 57% | 2,000 | 1 |
| A shard makes one pass at a time | 57% | 1,900 | 10 |
| That, with two new syncs on a thread and four in all, and a slice of the pass in every turn | 118% | 8,000 | 2 |
| **The same, but that slice only while four wait** | 249, 82% | 6,000; 2,800 | 0, 2 |

No step gained by itself, and a share over 100% means that the peak had stalled too. In the simulator, 18 first syncs of a district now take 15 ms of work, and took 182.
The stalls remain. A leader would have to give its sums to its heir, which is not built.

**The script was wrong too.** Its tablets kept one resume token, so each sync carried all the day's fixes since the start. Within the peak's 30 s the rate fell from 900 a second to 450, and the overload went on from there.
By that script the old build did 51, 39 and 36%, and the new one 34, 44 and 46%. Now both runs begin up to date. The old build then did 115% of 10,578 syncs with 19 bad seconds, in one run,
and the new one 108, 109 and 96% of 24,742, 15,761 and 16,020, with 0, 4 and 16.
