# Backlogs that feed themselves

## The problem

A pause of 3 s at a third of the peak stopped cross-shard writes for good: 3,751 commits a second before it, and 0 to 432 for the next 50 s, in one run of two.
A crowd left 17,014 parts prepared. [overload.md](overload.md) had measured only the mix, which is mostly searches, and a search does its work when it is admitted.
A commit does its work later and elsewhere, so a slice of each turn held nothing back, and each thread took 4,096.

## What each change gained

`scripts/bench/overload.py --features 300k --seconds 20 --clients`: three one-core nodes, three times the peak, and 15,000 connections that retry as our client does.
Impatient clients reconnect after 2 s. The generator's three cores were at most 38% busy. The other 26 cores were compiling, and the disk was shared.

| Done a second; each row adds to the last | Cross-shard | Client ids | 20 hot features | The same, impatient |
| --- | --: | --: | --: | --: |
| 0.3.0, median of three | 1,293 | 64 | 2,508 | 140 |
| Pending parts are indexed and bounded, and a vote waits for its blocker only. One run | 1,762 | 1,258 | 1,636 | 203 |
| A window of 256, the router wakes by key, and lines at the coordinator. One run of 12 s | 13,570 | 12,020 | 3,400 | 2,520 |
| A writer joins a line before it reads. One run of 12 s | | | | 2,140 |
| A commit that has queued is replicated at once, and one early refusal for ten starts instead of four. Median of three | 10,942 | 11,239 | 4,209 | 3,019 |

The three changes of the third row were not timed apart, since a build took nine minutes. The simulator's `Crowd.*` tests fail with the window, the lines or sidelining taken out.
The runs of 12 s began on a smaller map, so the last row is not known to be a loss. Fewer refusals alone gave one-shard writes 27,676 in one run, which is within the noise.

**The index was not enough,** though walks had been 60% of the reported profile. Behind them were more costs that grew with the queue:

- Votes that waited for a rival, a split or their own entry all woke at every entry of the log.
- Every slow call woke at any news of any shard, and polled every 50 or 100 ms however many there were.
- A grant listed every pending part, and each search at a follower read the list.
- With 12,000 commits in progress, waits of 1 to 3 s ran out, and leaders were lost.

**The window** is what should keep a cluster out of that state. A request leaves it after 0.25 s, so that holds and huge requests cannot close a node. So a thread
starts at least 1,024 writes a second, which must stay below what it can do; 512 and 0.1 s would not have, by arithmetic. A window that adapts to latency was not built.
Where a write takes 100 ms, this one limits a thread to 2,560 a second.

**Hot features.** Oldest first, with a queue longer than the clients' timeout, serves only those who have left. Now 16 from each host queue at the home, and the rest
wait at their host without messages, newest first once over 64 have waited 0.5 s. I guessed that the excess's reads were what remained. Removing them gained nothing measurable.
Spaced rounds mattered more: a busy host waits up to 12 ms, and only the home knew that others were queuing. Hurrying also raised the peak, from 3,900-4,900 to 4,800-6,400.

## A dead shard

Its requests filled the 4,096. Refusing them at once would fail requests that a restart within 8 s would have served, and invite faster retries. A share for each shard
fails when hundreds are dead. Neither was built. They are **sidelined**: they wait as before, and count for no limit but that on connections.
Beside 6,000 such clients, bystanders took 1.6 ms at the median and 4 ms at most. The node still used 0.47 cores, which I did not look into.

## Where it stands

Three runs each. 0.3.0's first two came before the others, which then alternated. The peak is the best of three trials of 3 s, just before.

| | Share of the peak: 0.3.0 | Now | Done a second: 0.3.0 | Now | Seconds until inside the gates, now |
| --- | --- | --- | --- | --- | --- |
| Searches | 83, 76, 86% | 85, 100, 84% | 12,154; 10,925; 10,851 | 14,139; 13,442; 13,762 | 1.3, 1.3, 0.3 |
| One-shard writes | 44, 50, 86% | 78, 63, 95% | 15,395; 19,338; 29,802 | 29,332; 27,882; 30,383 | 0.4, 2.4, 6.4 |
| Cross-shard writes | 8, 9, 10% | 76, 71, 64% | 1,142; 1,293; 1,298 | 10,942; 11,708; 10,755 | 3.3, 2.4, 0.4 |
| Client ids | 1, 3, 0% | 87, 83, 99% | 64; 424; 52 | 11,239; 9,763; 12,771 | 2.3, 0.3, 0.3 |
| Hot | 71, 57, 54% | 82, 64, 93% | 3,107; 2,508; 2,247 | 4,209; 4,084; 5,697 | 2.3, 2.3, 2.3 |
| Hot, impatient | 6, 3, 3% | 54, 58, 53% | 289; 115; 140 | 3,019; 2,780; 3,208 | 2.3, 2.4, 2.3 |

No answer was 503 or 504 or took over 7.1 s, and no node was taken for dead; 0.3.0 took one for dead 15 to 25 times a run. "Inside the gates" is the first of three such
seconds at a third of the peak. Some unit tests ran on the same cores during the second run, and during 0.3.0's third.

**The aim of 85% is not met in every run for any load.** For plain writes, much of the gap may not be overload: a burst of 3 s on a small map pays for fewer splits and merges.
With only 900 connections, the same 20 s gave 30,738 one-shard and 10,907 cross-shard writes a second, one run each, which is what the crowd gets. The impatient crowd is a clear miss.
It opens 6,250 connections a second, on cores whose latency sets a hot feature's rate.

The mix (`ops_per_cpu.py`, a million features, 10 s, in turn) gave 12,263, 11,751 and 12,268 a CPU-second, against 0.3.0's 10,571, 9,961 and 10,832. Much else changed between them,
so this shows only that no cost was seen.

## Beside a peak that lasts

To test that guess, the script now also holds the best small crowd for the same 20 s, on a cluster of its own. One run, on a slower machine whose disk was busy:

| A second | Peak of 3 s | Peak of 20 s | With the crowd | Share of each |
| --- | --: | --: | --: | --- |
| Searches | 9,376 | 10,997 | 9,276 | 99%, 84% |
| One-shard writes | 25,332 | 30,256 | 22,342 | 88%, 74% |
| Cross-shard writes | 10,707 | 12,939 | 9,252 | 86%, 72% |
| Client ids | 13,436 | 10,594 | 10,893 | 81%, 103% |
| Hot | 2,861 | 1,876 | 2,459 | 86%, 131% |
| Hot, impatient | 5,493 | 3,978 | 3,525 | 64%, 89% |

It does not bear the guess out, and it settles nothing: the two hot loads have the same peak by construction, and measured 2,861 and 5,493. After the impatient crowd, the gates did not hold for three seconds in a row within 13 s.
Nothing in admission had changed, so the higher shares are no gain.

## Slower nodes still collapsed

Four nodes on two cores, with data in memory and runs of 12 s, fell to a tenth of their peak of cross-shard writes. The window had two leaks.

- Writes left it by age, so each thread started 1,024 a second however few ended. Overdue writes now close it, down to 32.
- Each sidelined call lets another request start, and a commit has a call for each shard. A call was sidelined for good after 50 ms behind a handover, or when a host that had not been
  asked lately took 0.1 s to answer. It is now sidelined only while its shard has no leader, is in trouble or has been stuck for a second, or its host is silent.

| Three runs, mostly in turn, on a busy machine | Done a second | Share of the short peak | In the last 5 s | Seconds until inside the gates |
| --- | --- | --- | --- | --- |
| `def6f6ce` | 1,862; 3,630; 3,095 | 24, 37, 34% | 10, 11, 14% | 10.3; twice not within 13 |
| Now | 5,565; 5,859; 6,321 | 73, 70, 64% | 66, 71, 54% | 2.3, 2.3, 5.3 |

A fourth run, which measured no peak, did 5,108. The [growing slices](floods.md) alone did 1,830, and with the rule for handovers 2,558, in one run each. So closing the window is needed. It was not timed alone.
The rule for silence showed no gain: three runs without it did 5,657 to 7,153. `Crowd.OfSlowCommitsIsJoinedByFewUntilTheyHaveEnded` fails without it.

The impatient crowd got 39% of the peak on these nodes before, and 41% and 32% on the way here. Its profile is flat, with over a third in the kernel. The other loads were not run again.

## What remains

- Windows and lines are for each host. A hundred hosts that all want one shard meet its bound of 4,096 and get 429; on one feature, they make a queue of 1,600. Neither was measured.
- Parts whose other shard is frozen are not bounded, and each tries its recovery again and again.
- A grant still walks all pending parts, though it lists 256 at most.

## Where the rest of the processor goes

We sampled the nodes under the crowd and under the best small one. Three nodes had a core each and their data in memory, on a machine full of compilers.

**Cross-shard writes.** The two profiles are nearly the same. What a run of 20 s loses against the best 3 s is mostly lost by the small crowd too: the thread that merges takes 6 to 10% of the time, and a busy shard's
old votes 4% to search and 1.5% to checkpoint. The search now starts from the end. That showed no gain: 9,358 and 9,453 a second before, and 8,302 and 9,126 after, in turn.

**Hot features.** Twenty features are twenty chains of messages, so their rate is set by latency, and any other work on those cores slows them though the cores are a fifth idle.
The impatient crowd made 6,250 connections a second, each for one request that was parsed, queued and answered to nobody.

| Each row adds to the last | Timeouts a second | Share of the short peak | Of the lasting one |
| --- | --: | --- | --- |
| `dd1cbe95` | 5,800 to 6,300 | 45, 36, 43% | 46, 45, 40% |
| A host learns when its waiters hang up, and refuses them just before. One system call less for a connection | 1,000 to 1,500 | 55, 52% | 47, 59% |
| Such a refusal does not ask the leader for the record of an earlier try | 1,000 | 54, 70% | 71, 75% |
| It is made in idle time | 1,200 to 2,600 | 78, 83, **43%** | 115, 75, 56% |

The first run in each of the first two rows lasted 12 s, and the others 20. The peak moved between 3,786 and 8,897 with the machine's load, so no step is proven by itself. Only the run of 43% came between two of the first row, when the machine was busiest:
2,752 a second between 2,052 and 1,620. Two in five of its waiters timed out before their refusal.

Always refusing early was not built, since a patient crowd would then ask three times as often. One waiter in 64 is left to wait in full, which shows when the clients have become patient.
Not accepting connections was not built either: a bystander cannot be told from the crowd before its request is read.

The second row (`6e289120`) also ran on a quiet machine, five clusters at a time. [scale.md](../docs/reference/scale.md#overload) has those figures. **No load of writes but client ids reached 85% there.**
