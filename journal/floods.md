# A flood of writes beside the day

## The problem

On 120 machines, the day and the hot city together gave everybody a median of 9.6 s ([the-day.md](the-day.md)). We looked for work that grows with the queue. But only 8.5% of that run's operations had failed,
so most of the offer was done. The load generator lets 8,192 operations be under way, and starts the others up to 10 s late. By its code, one node that stays behind is enough to give that median.

The simulated day now has a flood, and prices work as those machines do:

    varde-scale day --nodes 12 --features 6000000 --speed 1.15 --seconds 12 --trouble-at 2 --shift-seconds 999 --flood 5000

**The time was shared badly.** Reads got 1 ms of each turn, and peers' messages whatever they needed. So the longer the flood made the turns, the smaller was the searches' share.
A write does little in its own slice, and was hardly held back. On 21 nodes a flood of 4,400 a second got 4,172, while the day's search p99 was 9.4 s.

## What was tried

One seed, with the code of `da67a2c6`. A *weight* lets a slice grow to so many times what other work took meanwhile. The *gate* narrows a window for the writes of one area, while reads wait and the loop is saturated.

| | The day's search p99, ms | Its fix p99 | The flood's commits a second |
| --- | --: | --: | --: |
| Fixed slices | 9,962 | 10,093 | 2,828 |
| The gate alone | 5,702 | 6,226 | 1,260 |
| Reads weigh 2 | 168 | 3,605 | 1,965 |
| Reads weigh 4 | 186 | 1,163 | 2,291 |
| **Reads weigh 2, and writes 0.25** | 191 | 565 | 1,894 |
| That, and the gate | 127 | 803 | 1,459 |

With half the flood, the gate gave 38 and 158 ms for 61 and 246. Real nodes decided against it. Four shared two cores, with data in memory, under 6,000 operations a second of the mix and 16,000 of the hot city.
One run each, and no checked answer was wrong:

| | Search p99, ms | Fix p99 | The hot city's commits a second |
| --- | --: | --: | --: |
| Fixed slices | 44 | 115 | 8,218 |
| Weights | 33 | 113 | 8,102 |
| Weights and the gate | 31 | 479 | 7,553 |

The gate cannot tell the day's fixes in that city from the flood. These nodes did not collapse with fixed slices either, so **the large gain has been seen only in simulation.**

## Where it stands

| Three new seeds, simulated | Before | Now |
| --- | --- | --- |
| Search p99, ms | 8,782; 10,879; 10,879 | 422; 256; 221 |
| Fix p99, ms | 9,306; 11,403; 11,534 | 918; 606; 1,901 |
| Fix p50, ms | 34; 27; 39 | 102; 23; 61 |
| The flood's commits a second | 2,456; 2,897; 3,485 | 2,785; 2,469; 3,834 |

That is far outside the gates. The simulated flood updates features where the real one inserts, and its answers are not checked.

One waste remains. About 17,000 fix attempts in each real run met a conflict. Probably their reads grew old while their commits waited in the client behind inserts.

## The growing slices made fixes conflict

[Three runs of the mix](beside-postgis.md#has-the-gated-rate-fallen) met 206, 4,273 and 24,267 conflicts, where an older build met 59 to 235. Two guesses were wrong. Leaders that read beneath pending commits cannot be the cause,
since a fix asks for `Varde-Read: leader`. Nor is it the seed alone: the one in a thousand whose busiest town is most crowded gave 230 on a warm cluster.

The count includes the warm-up, and those runs began on cold caches, with a backlog. **In a backlog the reads' slices fed on themselves.** Sending their replies passed for other work, and so did each round of commits.
A commit takes many turns, so it passed the 80 ms at which the client narrows its allowance for writes, while reads stayed prompt. Fixes then queued between their read and their commit, and not before their read, where waiting is harmless.
Each conflict added another read.

Three one-thread nodes just after loading 3 million features, 22,000 operations a second for 8 s, with no warm-up or long edits. Plain builds in turn, on a machine whose other cores were overloaded. The seeds were chosen for a small busiest town.

| Conflicts, and fix p99 in seconds | Seed 546 | 47 | 386 |
| --- | --- | --- | --- |
| `b364ab59`, with fixed slices | 216, 1.4 | 185, 0.8 | 198, 1.0 |
| `dd1cbe95`, with weights | 13,454, 7.9 | 3,106, 3.3 | 2,849, 2.3 |
| 1.5 times the sending counts as the reads' own work | 11,500, 6.8 | 1,690, 1.8 | 849, 1.0 |
| Twice the sending | 3,716, 4.7 | | |
| Three times | 2,959, 4.5; 295, 0.9 | | |
| 1.5 times, and slices of at most 3 ms | 1,787, 3.2 | | |
| 1.5 times, and the client holds a fix's read while its commits queue | 1,818, 3.1; 4,808, 5.2 | | |
| Reads' slices fixed at 1 ms again | 175, 1.2 | | |
| **Twice the sending, and the first 4 ms of other work earn nothing** | 112, 0.9; 121, 0.4 | | |
| Later, in turn: `b364ab59` | 238, 2.1 | 196, 1.2 | 178, 2.6 |
| ... `dd1cbe95` | 18,015, 10.9 | 17,936, 9.8 | 15,675, 9.8 |
| ... **as chosen** | 142, 0.9 | 157, 1.8 | 175, 1.6 |

The chosen build also [splits less](change-of-towns.md#a-split-fails-a-trial). Rows four to eight were scratch patches of a line or two, and were not committed. Fixed slices would starve reads beside a flood again.
In the simulated flood, seeds 11 to 13, search p99 went from 1,098, 203 and 170 ms to 401, 250 and 1,344, and the flood's commits from 2,607, 2,901 and 3,779 a second to 1,997, 2,506 and 3,746. Other changes came between those builds too.
