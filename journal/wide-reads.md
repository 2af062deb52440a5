# Commits that rest on the whole map

Asking hosts for a pin's time was not enough. QGIS opens a layer with a page without a box, which left a note in every shard, and each review and the commit then visited them all. A receipt did the same.

| Option | Trouble | |
| --- | --- | --- |
| Do not track such pages | A weaker promise | Not built |
| Cut the note to the page's keys | No help for a small or empty collection | Not built |
| Canvass first, and commit just beneath that time | A landing cannot go into the past | Not built |
| Vote first, canvass at the commit's time, and record that in one more vote | The other parts stay prepared for two more round trips | Chosen |

The outcome is still a function of the votes, so recovery is unchanged. A hold still writes every note, and a read under which shards keep changing falls back to asking them all.

Nine nodes on three shared cores, data in memory, 300,000 features, most shards empty. One run each: the median ms of 100 requests (3 before), then ms of processor time. The builds also differ by other work.

| | Before, 14,080 shards | After, 14,081 | After, 281 |
| --- | --- | --- | --- |
| Pin | 888; 956 | 2.1; 8.4 | 1.3; 1.5 |
| Open | 1,038; 3,370 | 2.4; 4.1 | 2.0; 2.1 |
| A tracked page of an empty collection | 6,830; 12,597 | 2.6; 3.1 | 2.7; 2.8 |
| Conflicts | 1,791; 3,717 | 2.0; 2.7 | 1.8; 2.0 |
| Rebase | 1,037; 1,880 | 2.1; 4.5 | 2.4; 2.7 |
| Commit | 8,849; 20,855 | 4.9; 6.1 | 3.9; 5.2 |
| A new title | 2,002; 4,226 | 2.0; 2.9 | 2.1; 2.6 |

A pin's processor time is 5.6 times that on few shards, and the slowest took 157 ms. At 25,081 shards with 1,044 moves under way, medians were 4 to 23 ms, but the slowest requests took 0.7 to 6.9 s.
`varde check` beside the mix held every promise, but the mix alone had filled the cores, so that run says nothing of its cost.

## Holds by the host

Not built. A host could keep a hold for all its leaders, as it keeps a canvass's lock. But a hold lets through the writes that do not clash, and each of those in a further shard fails the voucher.
So the holder of a filtered read on a busy map could still lose, which notes prevent. It would serve only reads without a filter that track every field, and would have to share one order with the holds in the shards' logs.
