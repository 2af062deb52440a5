# A catalogue change costs what it changes

## The problem

One client made collections with 60 KB descriptions, 32 at a time, on three nodes with `--memory 512MB`. In 47 s it made 820. Bystanders
waited up to 1.14 s, and the catalogue's leader reached 1,104 MB. A profile of its loop had 54% in `memmove` and `memset`, and 11% in page faults.

The journal of recent commands had room for 64 KB plus a little for each shard and pin. It did not count descriptions, so two changes
filled it, and nearly every reply to a change carried the whole catalogue. Reading the code showed three more costs of that size. Each checkpoint
encoded everything on the loop and put it in one log record. So did the cache's file. And each thread held its own copy, the replica another.
At the documented limit, an image would not even have fitted the 96 MiB that may wait for a peer, so no node could have joined.

## What we chose

- Descriptions are `SharedBytes`, held once in the process. They encode as before. The journal keeps commands, which share them.
- An update of more than 128 KiB is only announced. The host fetches it once for all its callers, 512 KiB at a time. A longer journal alone
  would still have sent each of 32 callers the changes of all the others.
- A large image is an outline and the descriptions, as pieces. Checkpoints and the cache write them off the loop, the descriptions in a file of
  their own that is kept until one changes. A small checkpoint is stored as it was.
- Pins are found by owner through the index that the state already had. Each new snapshot had searched all pins.

We did not try keeping descriptions on disk only. It would save the 256 MiB, but every reader of the view would have to wait for them.

## Figures

The 32-core machine was shared, with a load of 25 to 45.

| | Before | After |
| --- | --- | --- |
| Collections made by that client | 820 in 47 s | All 4,095; 4,064 take 8 s |
| Longest wait of a bystander | 1,139 ms | 35 ms; 56 and 76 ms in two other runs |
| Peak resident | 1,104 MB | 347 MB; 378 MB with four threads |
| 49,000 snapshots on top of that | Unfinished after 190 s, with the other changes but not the index | 36 s, longest wait 69 ms |

With 4,064 descriptions of 64 KB and four threads, 6,000 replacements of a description took 25 s, with a longest wait of 120 ms and a peak of
564 MB. A new node served after 0.8 s. Three listings of 265 MB at once took 2.3 s, and bystanders waited 12 ms at most; in another run, which also
listed 49,000 pins twice, 201 ms.

## What is left

A restart of every node just after those replacements peaked at 969 MB, and at 1,067 MB in `scripts/bench/neighbours.py`. Recovery held the log twice, and the
cache, the checkpoint and the log could each have other descriptions. Recovery now moves the log, the catalogue checkpoints after 32 MiB of entries, and the cache
is saved once an eighth of it has changed. Two runs still peaked at 736 and 830 MB, because the client outran the checkpoints. Now a description waits while
64 MiB of entries are unsaved, and the peak is 567 MB.

Replacing every description peaked at 701 MB. Keeping only the identity of saved descriptions gave 685. Letting go of each once it is written, and
giving freed memory back after two seconds instead of ten, together gave 566. That wait gave 470, and made the job take 36 s instead of 16.

A replica that is opened from a snapshot reads its files on the loop.
