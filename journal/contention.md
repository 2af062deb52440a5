# Many writers of one feature

## The problem

Requests failed with 503 and 504 while no fault was at work ([wide-commits.md](wide-commits.md#many-wide-commits-at-once)). I first took it for an exotic case: a map-wide
feature on saturated machines. I tuned waits and back-off, failed, and narrowed the promise. That was wrong. On five idle nodes over loopback, 100 clients that
`PATCH` one river got 15 commits through in 10 s, and even one house gave 503s.

What showed the causes was a line for each slow commit, with every attempt's time and refusal. There were five:

1. A commit lost its age after 4 s, because the age was also the id by which shards forget votes. So the longest waiter became the youngest.
2. The older commit waited 100 ms, and the doomed younger one stayed prepared until its slowest vote was in, which was often one of those waits.
3. Every retry read the row and raced again. A coordinator that led the row's home was a hop ahead and always won: one client made 900 commits, another 1.
4. A commit on several shards that met a hold tried again every round, for up to 7 s, and each try was prepared on its other shards. One hold thus slowed the whole map.
5. A retry could be refused because of its own last attempt, whose abort was still on its way, and then again because of that retry.

## Options

In the simulator: 24 fixers and 6 editors for 30 s, about 40 shards on 6 nodes, and a feature over the whole map. A message takes from one to two times the stated delay.
Each cell has the seeds of 20 with a 503 or 504, the mean commits, and their mean p99.

| | 10 ms | 25 ms |
| --- | --- | --- |
| Before | 13; 789; 11.9 s | 17; 367; 21 s |
| Age is kept, and the older waits 1 s (`f580d3d`) | 1; 1,117; 2.9 s | 18; 461; 9.5 s |
| That, and turns at the row's home | 4; 1,120; 2.9 s | 4; 533; 4.6 s |
| No turns, but holds are awaited without a vote, and cause 5 is mended | 0; 1,191; 2.0 s | 10; 479; 7.8 s |
| Both | 0; 1,179; 2.1 s | 5; 512; 5.0 s |
| Both, and the first refusal aborts. Chosen, with the review's fixes | 0; 1,224; 1.6 s | 2; 530; 4.2 s |

At 1 ms nothing changes: 5,471 commits before and 5,511 after.

On that workload turns looked hardly worth their code, and I nearly dropped them. Clients that all want one feature decided it (2 ms, 30 s):

| | Commits | 503 or 504 | Least and most for a client |
| --- | --: | --: | --- |
| 50 on a river, without turns | 104 | 164 | 0 and 14 |
| With turns | 1,052 | 0 | 21 and 22 |
| 100 on a house, without turns | 4,562 | 285 | 1 and 900 |
| With turns that the coordinator gives back | 1,527 | 0 | 15 and 17 |
| With turns that pass on at the vote. Chosen | 2,666 | 0 | 26 and 28 |

So where CPU is free, fairness costs a hot house 40% of its commits, since the remote clients now get theirs. On real nodes the wasted attempts cost more than that.
Five nodes over loopback, 100 Python clients that `PATCH` for 10 s, three alternating runs of `cc7abba` and `e43ebef` on a shared machine:

| | Commits | 503 or 504 | Slowest answer |
| --- | --- | --- | --- |
| A river over 40 shards, before | 32, 15, 12 | 177, 189, 193 | 8 s |
| After | 1,142, 1,064, 1,336 | 0 | 1.7 s |
| A house, before | 3,816, 3,117, 3,107 | 79, 75, 80 | 8 s |
| After | 8,029, 7,319, 7,173 | 0 | 0.23 s |

Two options were not built. Asking the home first costs every wide commit a round, and leaves cause 3. A claim that the home keeps for a refused commit needs no
new message, but the others would go on sending doomed attempts, and a claimant that gives up would leave the row idle until its claim lapsed.

Turns are only in memory and only advice, so no argument for correctness changed. A commit that meets nobody sends no more messages than before.
Of the losing variants only `f580d3d` was committed; the others were temporary edits and switches.

## What went wrong on the way

- Keeping the age made cause 5 certain, where a random tie had made it an even chance. `f580d3d` has that livelock.
- A landing that now waited quietly for a hold no longer renewed its review, which lapsed if the recent window was 2 s. Six seeds of 10,000 found it.
- A commit first kept one place only. A reviewer showed that a transaction on seven houses, each with one other writer, then never won them all.
  Keeping every place made a convoy: one that waited for a busy river held up a quiet house, whose writer fell from 1,052 commits to 3. So it waits out one queue alone, and then takes its places back.
- The reviewer also showed that a queue behind a shard without a majority answered 429, and that the time for waiting had run out before a long hold ended.

## On separate machines

Two runs on 13 saturated servers had no 503 or 504 outside the faults. Fifty writers of a feature over some 45 shards made 7.2 and 5.1 commits a second, and 30 and 111 of their requests got 429.
The "22 answers" that began this were a lower bound: the log prints one such answer in 5 s for each thread. These runs counted from `/metrics`.

## Running out of time

At 25 ms, 14 of 80 seeds still had a 503 or 504, in short transactions as well as landings. A line for each such commit showed one cause. Holds, turns and splits had used
most of its 8 s, it began another round, and the deadline cut a call short, which the router can only report as a silent shard.

| Change | Seeds with a 503 or 504 |
| --- | --- |
| A commit that was last refused by a live shard gives 429 when its time runs out, and starts no attempt in its last 0.7 s. A landing stops reviewing when reviews stop getting quicker | 2 of 80 |
| Both of those met a change of leader. So a late attempt may overrun by 0.35 s, a landing needs 1.4 s, and a wait for a hold always ends in 429 | 0 of 160 |

The margins are constants. Measuring them from earlier attempts was not tried, since an attempt that waited for a hold says nothing of the network.
A fault that begins late in a contended commit can so be answered with 429 once. A vote says when the commit in its way is stuck, and that stays 503.

## Landings

A landing that merged a busy feature wrote it, and so queued for it. Its turn came after seconds, and by then its review was out of date. It now takes no turn at such a feature. It loses to the queue once or twice, and then its own
hold stops the queue while it lands. In the simulator, with 5 to 10 ms a message, one beside 30 writers of a river took 593 ms instead of 2,402, and one beside 80 writers of a house 123 instead of 2,339.

That 593 ms was luck: at 40 other starting times it took 0.5 to 2.4 s, and 26 were over a second. A landing that was refused as `busy` did not count that toward its hold.
And once it had one, it gave way to older writers that were stopped at the river's home but still pending at its copies. Mending only the first left 18 over a second, and only the second 11. With both, the slowest took 675 ms.

## What remains

A feature takes one commit at a time, so a river's rate is about one in four round trips.

Where some clients change both a small feature and a wide one, the median change to the small one alone took 0.42 s in the first of those runs, and 2.5 s in the second.
Only the second had commits keep their places at several rows, but it also had slower machines, and I did not separate the two.
