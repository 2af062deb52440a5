# Work that others wait for

Checkpoints, merges and folding ran at the priority that they began with, whoever came to wait for them. [Three bugs](bugs/awaited-work-kept-its-low-priority.md) had that cause.

## Checkpoints and merges

| Option | |
| --- | --- |
| One pool, at a quarter of a core | Not built: [it saturated loops](stalls.md#priorities) |
| Raise the thread's priority | Needs privileges |
| Abandon the job, and begin again in the other pool | Not built. It wastes most when memory is shortest |
| **Pieces of about 4 ms, with the pool chosen before each** | Built. It needs no flag between threads, and the simulator plays it as it is |

By itself it cut an import's longest stall, beside four busy programs, from the tester's 33 s to 1.0 s. A merge is also awaited if any store behind it in the line has ten runs.

## Reviews

A review and a landing's vote fold only their workspace's reach. That is not enough for a feature that has left the reach, and that an unfolded landing has then changed, so look-ups by id read through the overlays.
Folding every such id first was the other option, but listing them costs as much as the review.

## Folding

One node on one core, 200,000 updated buildings, searches at 70% of the peak. The machine had a load of 30 to 42, and the peak that each run measured varied from 21,000 to 43,000 a second. So runs with a low peak were really less loaded, and each row is one to four runs.

| Change | Seconds with a p99 over 1 s |
| --- | --- |
| None, in the tester's run | All 32 |
| Searches take one pass through the overlays | All 32, at a peak of 43,000 |
| And folding has a tenth of its own | 13, at 31,000 |
| A twentieth | All 23, at 27,000 to 30,000 |
| A tenth, and a quarter for other slices | 6, at 21,000 |
| A thirtieth, and a quarter for other slices | 0, at 23,000 |
| A third, and a quarter for other slices | 10, at 22,000 |
| A twentieth, but half after 0.25 s without idle time | 9 to 12, at 24,000. And 6 at half of the peak |

The last was a wrong guess. A sprint keeps the loop saturated, and so keeps itself going on a node that had time enough. **We kept the tenth.** No share is right, because the work does not fit:

- A search over the unfolded landing still costs 1.3 times as much: 25,700 a second became 19,600. It walks three trees, and reads each edit's id.
- An idle node spent 1.6 s of its loop on the fold, and 1.2 s on the checkpoints and merges after it. Each row adds five to memory: the live one, three of history and a stamp.
- So 70% becomes 91%, and 2.8 s of work must come out of the rest.

What is left to try is less work: fold a whole run by relabelling it, as a merge on another thread. Short of that, a fold looks each row up twice, once to rehearse.
