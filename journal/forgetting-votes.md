# Outcomes and forgetting without rounds of their own

## The problem

On 21 nodes with 200 leaders each, 0.3.0 logged 0.045 `Forget` and 0.035 `Finish` entries an operation, beside 0.138 commits. Asking other shards whether a vote could go took 0.053 packets,
and each question made the other leader confirm itself. A shard of a large map commits every few seconds and forgot every 2 s, so nearly each vote was forgotten by itself.

## Options

| Option | |
| --- | --- |
| One question to each host, for all its shards | Not built. Neighbours are on different hosts on purpose, so a host seldom has two questions for the same peer. Each shard would still log its own entry |
| Each `Accept` carries a time below which to forget | Not built. It needs a new field, and leaves the questions |
| **A shard waits until it has 60 old votes, and asks only when they name 120 shards** | Chosen. No new message or format. A replica keeps up to about 20 KB more, by arithmetic |
| A `Finish` without a reply | Not built. After a handover the part would be in the way for the second until its recovery |
| **A small commit's `Finish` is proposed lazily, and answered at once** | Chosen. Whoever waits for the part hurries the log. An earlier trial of this had sent more packets, I suppose because its late replies were asked for again |

## Numbers

`per_host.py --nodes 9 --features 2M --leaders 0 --seconds 40 --kinds --runs routed:250`, one run each, with different seeds. The second had a quarter more commits across shards.

| Packets an operation | Before | After |
| --- | --: | --: |
| `OldestPrepared`, and the confirmations that it causes | 0.065 | Under 0.001 |
| `Append` and `Appended` | 0.330 | 0.282 |
| `Finish` and its reply | 0.022 | 0.027 |

The first row is the forgetting alone, and the second has both changes. In 40 s few shards reach 120 names, so a long run will ask somewhat more.
Nine nodes with shards of 2,000 features, at 1,500 a second, synced 10 to 22% less in four runs side by side. That build had other work in it too.

## What it costs

- The first reader of what a commit across shards wrote may pay for a round, for up to about 0.75 s after it. A busy shard has a round sooner anyway.
- If the leader dies within that time, its successor must collect the votes, which it does after a second.
- With the default window, a short test forgets nothing. The number of votes kept therefore follows the recent window, which most seeds set to 2 or 5 s.
  The script that guards `remember-outcomes` had gone on passing without testing anything. A window of 5 s did not mend it, since its shards then merged. It now piles up votes first.

## Rows with a queue

`ContendedMap.KeepsItsPromisesThoughNodesAreFarApart` failed once other changes had moved its schedule: a landing that had to merge a hot feature waited over 4.5 s, most of it in that row's queue, which an earlier hold had filled.
A first guess, the canvass's extra rounds, changed nothing. The outcome is now logged at once where a row has a queue, and the test passes, as it does with no lazy outcomes at all.
That was not shown to be the cause rather than another schedule. [Landings](contention.md#landings) have since left that queue.
