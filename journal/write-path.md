# The cost of a commit

## The problem

A fix cost 240 µs of server CPU, and four times PostGIS meant about 143. A profile of fixes alone had no peak to cut:
replies to clients 14%, applying commits on three replicas 17%, the search 9%, the log's thread 7%, packets between nodes
5%, and a long tail. In the mix the log's thread alone was 9%, since fewer commits share each sync.

The machine was shared, and identical runs differed by up to a half. So rivals ran **at the same time on the same three
cores**, with the same seeds, five times; or I compared shares of a profile. Three nodes, 3 million lean features.

## Pacing the rounds

A round of replication is two syncs and two packets, whatever it carries, and a sync costs 100 to 200 µs of CPU here.
Pausing between syncs had [lost before](consensus.md), because searches waited behind the paused writes. This time the
pause is before the leader sends, it grows with the host's load, and any request that waits for a write ends it.

Five builds side by side on a machine of their own, three runs of 8 s. Operations per CPU-second:

| Longest gap | The mix, 96 clients | The mix at 14,000 a second | Fixes alone |
| --- | --- | --- | --- |
| None | 5,803 / 7,646 / 7,005 | 5,751 / 6,118 / 6,081 | 3,347 / 3,728 / 3,544 |
| 4 ms | 5,673 / 7,493 / 7,101 | 5,880 / 5,984 / 6,073 | 3,326 / 3,698 / 3,536 |
| 8 ms | 5,464 / 7,713 / 7,141 | 6,119 / 6,429 / 6,195 | 3,427 / 3,770 / 3,557 |
| 14 ms | 5,965 / 7,864 / 7,353 | 6,527 / 6,797 / 6,437 | 3,401 / 3,898 / 3,568 |

I had expected 8% from 8 ms at saturation, and got nothing: long turns of the loop already space the rounds by about
5 ms. The gain is in the open loop, 6 to 13% at 14 ms. There a fix's p99 was 18.7 and 21.5 ms in the two runs without a
stall, against 14.0 unpaced, and the gate is 25. So I took 12 ms, which I did not measure by itself.

Counting why each sync happened showed two leaks.

- **Hedges undid thrift.** On a busy host some round takes over 8 ms about twenty times a second. Each made its group ask
  both followers for 200 ms, and then prefer the winner, so a host's groups soon disagreed and every round made both
  followers sync. Now a hedge lasts one tick, and its winner is preferred by all groups. In one pair of runs of the mix that
  took syncs from 8,787 to 7,529.
- **Commits across shards went at once**, with up to eight syncs each. They and their outcomes now wait like the rest.

A host still syncs about 250 times a second, where the gap allows 170. Requests that wait for a write end the pause 20 to 200
times a second. A search could instead read just below the write. But the search of a fix would then be stale, and
its commit refused, so I did not build that.

## Followers that do not read

To end a version, each replica found it by id, walked the R-tree to its leaf, unpacked that and copied the row to history.
The leader has the row in hand when it votes, so the entry now carries it, up to 4 KB. A follower needs the index of ids
alone, and its cache no longer fills with leaves that it never searches.

| Fixes per CPU-second | 1 | 2 | 3 | 4 | 5 |
| --- | --: | --: | --: | --: | --: |
| Each replica reads (the parent of `1a3b7cc`) | 4,469 | 4,608 | 5,104 | 4,001 | 3,659 |
| The entry carries the row | 4,526 | 4,871 | 5,139 | 4,363 | 3,873 |

Applying fell from 18% of the profile to 13%. The price is 60% more bytes between nodes and in the log. The index holds
only a hash of each id, so where two candidates match, the leaf is read after all.

## Smaller things

| Change | Result |
| --- | --- |
| Larger thread caches in jemalloc | Kept. Its share fell from 7.3% to 3.5%; -1 to +6% in five pairs |
| Cancelling the hedge's timer | Kept. 5% fewer wake-ups at 60 fixes a second |
| Huge pages | 0 to 4% on fixes, -9 to +5% on the mix, and 13% more memory. Not kept |
| `O_DIRECT`, or a recycled file, for small batches | 78 or 90 µs a sync, against 93. Under 1% of a fix. Not built |
| Asynchronous I/O instead of the log's thread | One switch fewer a sync, but a kernel worker then does the flush, uncounted. Not built |
| Inserting retry records without a look-up | About 2%. Replicas expire them at their own pace, so one could hold a key twice. Not kept |

## A change that lost data

Votes moved from a tree to a sorted deque (`e82b402`), to shorten checkpoints. Boost's deque erases an empty range by
moving its elements onto themselves, which emptied each vote's list of other parts. A committed vote could then be forgotten
too soon, and an acknowledged commit was applied by half. The 400 seeds that I ran passed, and so did some thousands more
during the hour that it was in the tree, before seed 3035417 found it. `943650b` fixed it, and `CommittedVotes` now tests it. A
container is part of the safety argument too. The gain was small: encoding a hot shard's votes still takes about 10 ms.

## Where it ended

All changes together, those to searches included, without the tuned build:

| Fixes per CPU-second | 1 | 2 | 3 | 4 | 5 |
| --- | --: | --: | --: | --: | --: |
| `b268c57` | 3,764 | 4,400 | 3,749 | 3,873 | 3,155 |
| Just before `93a3ce6` | 4,464 | 5,139 | 4,307 | 4,585 | 3,774 |

That is 18%. The tuned build gave 5,147 to 5,831 beside PostGIS's 1,337 to 1,565, in three alternating runs: 3.3 to 4.4 times.
A third of what is left is the kernel, and the largest piece of that, 13%, is sending two replies and waking the client.

## Each stage against the floor

Shares of one profile of fixes alone, on 2 million features and a machine at a load average of 55. The floor of 43 µs is a quarter of a fix, and covers only the first and the third row.

| Stage | Share |
| --- | --: |
| The kernel's part of two requests | 13% |
| Applying on three replicas: finding rows 5, adding them 4, decoding 2 | 13% |
| The log's thread 11, and consensus with its packets 10 | 21% |
| The search, with its reads of leaves | 11% |
| The leader's fetch and vote | 7% |
| HTTP, parsing, planning, receipts and the coroutines between them, none above 2% | The other third |

A replica looked for a retry record in every file before it inserted one, in case it still had one that the leader had expired. The entry now carries the leader's horizon,
so a replica looks only in files that are older. That look-up fell from 2.1% of the profile to 0.5%, and what is left belongs to commits across shards. Two pairs of runs side by side gave
3,841 and 4,062 fixes per CPU-second against 4,047 and 4,039, so the gain is below the noise. The runs lasted 13 s, with few such files. Nothing here comes near to halving a fix.
