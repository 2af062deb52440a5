# Costly filters and many receipts

## The problem

One legal request froze a healthy cluster. A commit with 10,000 filtered receipts silenced its nodes for 17 to 24 s, and a search with a
filter of 18,000 alternatives raised everybody's median from 2 to 426 ms for 114 s, long after its client had gone. Slices were counted in rows, whatever
a row cost, and a vote had no slices at all.

All figures are single runs of three one-thread nodes on a machine at a load average of about 30, beside a small search and a small insert every 10 ms.

| Request | Before, as reported at `5e22282` | Now: its answer | Now: a bystander's longest wait |
| --- | --- | --- | --- |
| 18,000 alternatives, 200,000 points | No reply | 200 in 0.23 s | 95 ms |
| One receipt with a list of 2,000, 200,000 changes | Nodes silent | 200 in 1.07 s | 14 ms |
| 10,000 filtered receipts of one wide box, 20,000 changes | Nodes silent for 17 to 24 s | 429 in 3.06 s | 17 ms |

The changes were not measured one by one. The first row is the sets' work, and the last is the slices'.

## A meter

| Option | Why not, or why |
| --- | --- |
| Yield by itself at every `co_await` once a slice is spent | No path could forget it. But a vote is evaluated and proposed in one turn, across awaits that never suspend. Not built |
| Read the clock | Exact, but a seed would no longer replay, and in simulation work takes no time, so nothing would ever be sliced |
| Add up estimates | Chosen. A quarter of the seeds run with slices of 2 microseconds, so that ordinary commits take several |

It is still something that a path has to call.

## Validation that yields

Timestamps cannot say what was written meanwhile, since a commit may be applied below any time that was already checked. I considered checking like
a read, with locks up to a time, as a landing's review does. That needs a round of its own. Instead the leader hands each applied commit to the validations
in progress. With that switched off, seed 56 broke serializability.

Only a validation that overran its first slice listens. Thousands of votes may wait behind a hold, and each would otherwise pay for every commit.

The other parts of a slow commit are prepared and in people's way. So after 50 ms a part that is not alone asks its coordinator to read again. That patience grows with the
commit's age, or a saturated host would never finish.

## Ending a read

My first idea was to let a leader answer after some slices with the keys that it had covered, so that the coordinator could check the time. But the
coordinator discards the later replies of a wave when an earlier one is short, so a filter over many shards would have run on one at a time. A caller
that stops waiting now sends a cancellation instead.

## Still unbounded

- Parsing the longest filter takes some tens of milliseconds, and a search does it on the coordinator twice and once at each shard. That is the 95 ms.
- Receipts that share a box are still compared with each change one by one. An index on their filters would let the third row commit.
- The estimate is for a feature of ordinary size, and a slice cannot end between features at one grid point.
- Reviews and holds evaluate a workspace's filters by rows, as before.
