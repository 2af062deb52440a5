# An overloaded place, and its neighbours on the same host

## The problem

When most of the day moved into 2 km, every shard on the saturated hosts waited with it, and fixes met more conflicts than there were fixes. Three times the day on 450 machines
sent a million requests again, and nothing said why. [overload.md](overload.md) had one queue for reads and one for writes, whatever their place.

## What was built

- **Shards take turns,** in the host's queues, in that for peers' searches, and in the client's line. Only a share whose own oldest request is late gets newest first and refusals.
  A request's place is `Varde-Near` or a corner of its box. Cells of 0.03 degrees would have needed no shard map, but a wide shard would have thousands of shares.
- **A fix waits before its read, and not after it.** Its read has a share of its own at the host. Its commit has its own door with a longer slice, and in the client it overdraws the allowance of fixes' reads.
  The host knows such a commit by a glance for a receipt, so that no client has to change.
- **Low priority** is `Priority: u=7`. Such a request waits up to 2 s at a busy thread, and is never refused for it. A strict priority would have made imports fail in a long overload.
- **Four syncs at a time** on a thread.
- **Resends have a budget.** A plain tenth of successes would drain a failover's backlog very slowly, so a resend that succeeds is refunded.

## Two faults in the first version

Both were found by tests, and each was measured by itself.

| | A bystander's wait |
| --- | --- |
| Simulator, 200 plain clients in another town: turns by shard | 111 to 121 ms, the same as the crowd's |
| And at most 2 ms of a slice for each share that waits | 10 to 19 ms, and twice in twenty over 40 |
| The queue alone at ten times its capacity: turns by shard | Up to 64 ms |
| And refusals take at most half of a slice | Under 5 ms |

I first suspected the shares. They were right: the bystander waited 3 to 18 ms to start, and then 58 to 86 for its later steps. A fresh read finishes after a round trip, that work passed for other work, and so the crowd
earned [slices of 20 ms](floods.md). The cap holds only while several shares ask, so one shard alone keeps its weight against a flood of writes. The flood of that entry was not run again.

## On real nodes

`scripts/bench/disaster.py --nodes 12 --features 2M --day 150 --seconds 20 --threads 2 --memory-mb 300`, on four cores that compilers also used, at load averages of 60 to 120. The builds ran in turn.
The later one has all of the above but the limit on refusals, and both have the budget. Neither has routing by load. No checked answer was wrong, and no node was taken for dead.

| | Before | After | Aim |
| --- | --- | --- | --- |
| Conflicts for each fix | 0.15, 0.05, 0.17 | 0.016, 0.027, 0.021 | 0.2 |
| Fix p99 in the area, s | 9.6, 4.7, 14.2 | 2.4, 6.0, 5.6 | 1 |
| Search p99 there, s | 6.8, 3.6, 7.0 | **6.9, 18.6, 23.1** | Good within 5 s |
| Bad seconds elsewhere, of 20 | 17, 7, 20 | **10, 17, 13** | 2 |

**Fixes gained, the area's searches paid for it, and other places are not known to have gained.** A bystander's search p99 stayed at 100 to 400 ms. One guess, not tested: a search that is cut into slices waits in one line with
the crowd's slices, for a tenth of the loop. That line has no shares. The cap on slices may also cost the hot shard throughput, which was not measured apart.

A turn at its area for a fix's second attempt was not built. With one fix in forty meeting a conflict, it would help about one in 1,600 here, and hold up others. At the nation's rate in the same area that would differ.

`bulk_beside.py --nodes 9 --features 1M --day 150 --imported 200k --seconds 75 --threads 1`, one run each:

| Seconds taken; the day's worst search and fix p99, ms | Before | Low priority |
| --- | --- | --- |
| Import | 11; 197, 256 | 17; 97, 186 |
| Export | 6; 95, 120 | 6; 41, 74 |
| Backup | 24; 57, 143 | 30; 36, 79 |

`morning_sync.py --nodes 9 --features 2M --day 150 --seconds 20 --threads 1`, one run each. The peak moved between 62 and 92 syncs with the machine.

| Share of the peak that is done; bad seconds of the day | Before | Four at a time |
| --- | --- | --- |
| Three times the peak asks | 103%; 1 | **69%; 9** |
| Eight times | 5%; 16 | 26%; 15 |

So the limit softens a collapse and does not end it, and the first row may be a loss or noise. An empty sync of 50,000 features still takes 150 ms. The peak was measured with two at a time, which is the next limit to try.

## Leaders

`Saturated.EverywhereNoNodeIsTakenForDead` puts 15,000 clients on five slow nodes, and no node falls silent. Nothing was changed for that, since no run reproduced a lost leader.
Two ways remain by reading: a turn has no bound on the input that it takes from hundreds of links, and only replication's messages count as signs of life.

## On a quiet machine

0.5.0 and `4aa245b3` in turn, three times each, on 32 cores. Many other changes lie between them, and both used the new generator.

| | 0.5.0 | Now |
| --- | --- | --- |
| The mix on three nodes, operations a CPU-second | 11,298; 11,826; 11,384 | 11,773; 11,885; 9,992, when the machine's host took most |
| Syncs completed at three times the peak, % of the peak | 29; 96; 49 | 106; 80; 139 |
| ... with 256 syncs at once in place of four, on the new build, in six runs | | 21 to 85 |
| The disaster: search p99 in its area, s | 24.6; 22.3; 19.1 | 11.8; 7.7; 20.4 |
| ... fix p99, s | 14.9; 11.1; 9.2 | 7.8; 4.4; 14.0 |
| ... bad seconds elsewhere, of 30 | 28; 30; 30 | 11; 8; 18 |

So four at a time is no regression. The disaster still misses all three targets, and the rig slowed the new build less, by 4.9 to 5.8 times against 6.0 to 6.6, which favours it.
