# Repair that costs less than the loss

## The problem

A node that was away for under a minute caused 475 copies for its 105 replicas. It was rebuilt, deleted all that it had on its return, and was filled again. A lost zone started thousands of moves at once, and its return thousands more.

## Options

| Option | Verdict |
| --- | --- |
| Wait minutes before repair, as others do | Not built. A shard is one failure from stopping meanwhile, and a longer absence costs as much as before |
| Keep a removed replica's files, and copy only what differs | Not built. Replicas write their own files, so none match |
| Pace by each host's load and each shard's margin, and recruit beyond the ring's neighbours | Built |
| Rebuild at once, but keep the absent voter as a learner, called a standby | Built |

## Measurements

`scripts/bench/repair.py --rate 500 --memory-mb 256`: 30 nodes in three zones, about 850 small shards, 5 s of grace. A node holds about 85 replicas. Each phase is counted until 12 s after it is done.
The nodes shared four cores with compilers, at a load average of 60 to 120. Each row adds to the one above, and each cell has three runs.

| Copies | Node rebuilt | Node back | Zone rebuilt | Zone back |
| --- | --- | --- | --- | --- |
| 0.3.0 | 183, 187, 191 | 617, 580, 570 | 895, 888, 888 | 1,350, 1,538, 1,685 |
| Pacing and wider recruiting | 184, 197, 189 | 530, 575, 503 | 880, 872, 867 | 1,469, 1,618, 1,472 |
| Standbys | 191, 197, 195 | 352, 392, 381 | 861, 883, 885 | 515, 540, 534 |
| The lead stays, and the allowance holds | 192, 187, 186 | 77, 76, 77 | 865, 860, 852 | 116, 105, 112 |

| Moves | Node rebuilt | Node back | Zone rebuilt | Zone back |
| --- | --- | --- | --- | --- |
| 0.3.0 | 121, 126, 130 | 312, 292, 297 | 890, 882, 886 | 1,100, 1,212, 1,274 |
| As built | 133, 131, 128 | 118, 114, 113 | 864, 860, 851 | 924, 924, 925 |

Before the node died, the cluster was still tidying after the load, at about 70 copies in 12 s. That is most of what is left of the node's return, and the excess of its rebuilding.

No operation failed. Seconds outside the gates were 3 to 7 for the node and 13 to 15 for the zone with 0.3.0, and 4 to 5 and 8 to 17 as built. On this machine that shows nothing either way.

**Pacing and wider recruiting gain nothing in these runs.** The loops were nearly idle, so repair ran at full pace, with 588 to 859 moves at once for the zone. And a zone has only nine other nodes. Only the planner's tests show them:
on 120 nodes no host takes over a sixth of a lost one's replicas. The same goes for leaving two slow hosts. The steps of the pace are guesses, and have not met a loaded cluster.

## What went wrong on the way

- **Half of the standbys copied anyway.** The planner gave the lead to the new replica, whose log begins at its copy. And the returning node looked empty, which lifted the cluster's allowance and released all tidying at once. We fixed both together, so their shares are not known.
- **The first node of a zone to return was given the others' shards,** since each shard wanted its third zone. Each return now gives the rest another grace period.
- **A host that was merely silent became a standby** without the check of the format. Two upgrade seeds caught it.

## Costs

Logs are kept for a standby for up to an hour, within their usual memory. Quiet shards that have one are not balanced meanwhile. A shard whose log outgrows that memory is copied whole, as is one whose new replica wins an election.
Wider recruiting gives hosts more peers, and only later moves take those away again.
