# Overload under a seed

## The problem

On 120 rented machines the search p99 was 0.5 to 5 s for 15 to 24 s after each change of towns. The simulator could not show that, since its work took no
time, and each try on real machines cost an hour and could not be repeated.

## Prices, not timings

Timing the real code would be more exact, but a seed would no longer replay, and most of a rented machine's time goes to its network tunnel, which is not
our code at all. So each host has a processor that is charged fixed prices. A turn's clock advances as it is charged, its packets leave when it ends,
and input waits meanwhile. Background jobs fill the gaps, and take the share of a busy core that their niceness gives them.

The prices were set from two measurements of the rented machines: a saturated one served about 1,300 searches a second, and the mix took 57% of the median one.
The model gave 56 to 59% at the first try.

## A thin map

200 million features do not fit in one process. A smaller map has fewer and less uneven towns, and its searches cross far more borders of shards. So the
map keeps its towns and boxes and stores one feature in 100, and what is done to files costs a hundred times as much.

That overcharges one thing: fixes come at the full rate, so a hot shard's old versions weigh a hundred times too much. The price of a file's byte was therefore
fitted, on 30 nodes begun cold, with two seeds:

| Price of a file's byte | Search p99 back under 100 ms after | Worst second |
| --- | --- | --- |
| 4 ns | Not within 30 s | 6 and 9 s |
| **2 ns** | 12 and 24 s | About 3 and 6 s |
| 1 ns | 12 and 15 s | About 3 and 5 s |
| 120 rented machines | 15 to 24 s | 5 s |

Since that price is fitted, the length of the collapse is no independent check. That there is one, with a few machines saturated while the median
is at 53 to 72%, is. The model has no stalls of the host, so its settled p99 of 6 to 14 ms is better than the rented machines' 35.

It does not price the index, the size of a search that another node forwards, folds, or long edits.
