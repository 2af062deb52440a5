# Later pages of a search by distance, without a clock

**Problem.** Without a session token, the first page chose a time that was fresh only within its circle. A shard beyond it may be ahead, and have acknowledged a commit above that time.
0.3.0 used wall clocks to tell whether a later page's change came before the search, and missed short leaps. It also assumed that cluster time never runs slow, which [no longer holds](host-ceilings.md).

| Option | Result |
| --- | --- |
| Compare each later page with the present, and answer 410 if it differs | Exact, but refuses under ordinary writes. Kept only for when the others fail |
| The study's: go on at a fresh time at the second page, if the first still stands | Not built. It refuses once a feature of the first page is edited, and pages would name two snapshots |
| First ask every shard of the box, if they are at most 32, for 250 ms | `ContendedMap` got over 20 refusals without a fault, also with 2 s. With 256 shards it got none. But a tester (a model) then got 410 five times in five on 300 shards |
| **First ask every host, if they are fewer than the shards** | A commit's time is below the clocks of a majority of one shard, so one silent node can be spared. Hosts log their clocks with their entries, so that this outlasts restarts |

**Cost.** A first page without a token now costs two packets for each host, shared by the searches that wait at one host. That is not measured on a large cluster, where a tree would be needed. A search with a token pays nothing.

**Rests on** the asker's list of nodes. A round fails if any host knows of a newer node. If a host is silent, [the catalogue confirms the list](bugs/silent-host-knew-a-new-node.md).
