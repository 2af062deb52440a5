# Keeping long edits out of the tail

## The problem

City-wide edits, back to back, pushed that city's fix p99 to between 4 and 10 seconds. Each kind of bulky work had been
cut into slices of its own, with a timer of zero between them. All figures here are from a shared machine at load averages
of 25 to 80, on three nodes with 8,000 commits a second in one town unless stated. They show causes, not speeds.

## The seconds were the benchmark's

We assumed that the servers were busy. They used 1.2 cores of 6. The generator's long edit shared 48 connections a node
with its fixes. Once it took a hold, waiting fixes filled them all, and the edit's own next request queued behind them
until the lease ran out. One edit needed six rebases. Edits now have their own connections (`9c1379e`).

## One queue

The rest was ours. With a timer each, ten bulky requests put ten slices in one turn, and a busy loop gave them as much
time as a quiet one.

| Option | |
| --- | --- |
| Another thread | Stores and their views belong to one loop. Not built |
| One slice in every turn | At 80% load, slices of 1 ms stretch turns to 5 ms, and a fix takes six turns. Not built |
| A slice whenever the loop is idle | A request waits for one slice at most, but overload starves a landing while it holds others up |
| That, and a fifth of a loop that is never idle | Built: `give_way` (`5f5683f`) |

Large pages, projections, conflict lists, reviews, folds and the stages of large commits all use it. A shard now gives at
most 1,024 rows a request. Before, each shard of a wave was asked for the whole page, and most of that was thrown away.

The first try still had turns of 20 ms. A filtered search stopped after 4,096 rejected rows, but runs are walked one
after another, and it examined several times that many to learn where to stop. Now a first walk over boxes alone finds the
slice's end. That has a price: two thirds of such a search is walking, and a city is read at about 5 microseconds a feature.

| Contested city-wide edits | Fix p99 | Edits landed in 20 s |
| --- | --- | --- |
| No edits at all | 63 ms | |
| Before | 18,600 ms | 1, after six rebases |
| Slices, with shared connections | 11,000 ms | 0 |
| Slices and own connections | 43 ms | 7, after two rebases at most |

We did not run own connections without slices.

## A million features

[workspaces.md](workspaces.md) chose to fold a landed overlay on first touch. A fold costs about 3.5 microseconds a row,
many times what a search of it does, and the searches of a city all come at once.

- **Reading through** the overlay, with a look-up by id for each live row, was no better: the look-up is half of a fold, and is
  paid at every search. A host saturated, and search p99 was 926 ms. That version was never committed.
- An edit's note has the box of the row that it hides, so **one walk of the notes** finds all that a slice must hide. Search
  p99 was then 19 ms (`3bf816b`), though on a larger map, whose town the edit made less dense. Votes and fetches still fold what
  they touch, which is little.
- Splits took up to 70 ms, because a shard's size left out workspaces, and so it split only after the landing, four ways. Counting
  them brought that to 25 ms.
- A landing that had to merge fields reviewed everything, took its hold, and reviewed everything again. Fixes of the edited
  roads waited 800 ms. It now merges twice before it holds anything.
- Folding in idle time makes a host look saturated, so its shards were taken for hot and split, at the worst moment. With folding left
  out of the load, the slowest search around two landings fell from 213 and 184 ms to 83 and 112 (nine nodes, `377e833`).

What remains is the split itself: 20 to 50 ms on every replica at once, often several in a row. Finding each side's rows in
the background beforehand would remove it, at the price of a second command in the log.

## Wrong guesses about measuring

- Separate runs with and without workspaces differed by more than the 5% that they were to show, so the phases now alternate in one run.
- One release of 20 million versions had a search p99 of 532 ms, and so had the idle node beside it. We suspected that deleting
  3 GB stalls syncs on a disk mounted with `discard`. Deleting 2 GB at once beside a loop of syncs stalled none for over 13 ms, and
  pacing did no better, so removals are not paced. The next run had 4.9 ms.
- We had believed that open workspaces cost nothing. On a quiet machine one city-wide workspace costs 5% of the CPU and 2 ms of p99.
  We suspected its pin, since clean-up must then rewrite history files that it would otherwise delete unread. The next section does not bear that out.

## What open workspaces cost

Three nodes took 5,000 commits a second, in alternating phases of 8 s. The machine was too busy for p99, so we counted each thread's CPU time.

| Open | The loops' CPU ms: before, with, after | Again |
| --- | --- | --- |
| A pinned snapshot alone | 6,891; 6,605; 7,097 | 8,451; 8,071; 7,845 |
| One city-wide workspace | 7,097; 7,011; 7,377 | 7,845; 8,632; 8,868 |
| 3,000 workspaces | 7,377; 8,515; 8,451 | 8,868; 9,442; 8,452 |

Neither a pin nor one workspace stands out, on the loops or in the background threads. So the earlier 2 ms for one workspace remain unexplained. The 3,000 cost
8 and 9%. A profile puts about half of that in passes over all of a store's layers, each in one turn: `recount()` after a merge or a clean-up, and
the search for closed workspaces. The benchmark's window of 10 s runs that search 30 times as often as the default does. Neither has been changed.

Around a commit of a million features we sampled only turns longer than 6 ms. Of about 210 samples, 195 were in applying log entries, and 97 of those in
rehearsing one, which reads what a split or a commit will need. One was in a review. A fix waited 401 ms in that run, at a load average of about 60.
