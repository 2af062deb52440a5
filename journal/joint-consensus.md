# Changing voters without weakening a shard

## The problem

On 120 machines, losing one zone of three stopped some shards for as long as it was away. They had been moving inside that zone. A move promoted the new replica
and then removed the old one, so for a moment the zone had two votes of four. Growing from three replicas to five had the same step, and growing from one to three passed through two voters,
where the newcomer's death stopped a shard that had not needed it.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Remove first, then add | Two voters survive no failure at all |
| Count the old and the new replica as one vote, as is done for two threads of a node | For one swap this has exactly the quorums of joint consensus. For a whole new team it must know which to pair, and replication knows no zones |
| Count majorities in zones | It needs zones in the log, and is wrong for five replicas in three zones |
| Joint consensus | Built |

The usual form keeps two lists of voters. We kept one list of all voters, and marked some as `joining` or `leaving`. Most code asks who votes, or needs every voter, and so stayed right unchanged.

## What the restart rule needed

- "A majority has lost data" means a majority of *either* half. With both halves, as for quorums, a candidate whose joint entry never committed could be elected over two empty
  disks that had committed more without it.
- Sponsors are stored as a plain list. Rather than make them joint, a joint group refuses to fork. It also keeps joint memberships short, since a parent holds its voters until its child has committed.
- There is no way back from a joint membership. Going back is safe too, but is a second path to test and gains no availability. The price is that a leaving leader may have to hand over to an unfit voter.
- The catalogue is not told of joining voters. Otherwise a growing cluster would count as replicated while it still needed its founder.

## Evidence

`steps_test.cc` tries every move from 1 to 5 voters among seven nodes, with every set of failures. Each step survives what both ends survive, and its quorums meet those of the step before.

`varde-sim --zones` takes a zone away just as some group changes members, and demands progress within 5 s.

| Steps | Seeds that stalled |
| --- | --: |
| One voter at a time | 8 of the first 100 |
| Joint | 0 of the same |

**A wrong guess.** Two further seeds failed because the harness waited, before each outage, for no replica to be listed as waiting. We blamed endless splitting and merging, and a fix for that changed nothing.
Those seeds have 128 KiB of memory, so logs are compacted at once and some follower is always copying. The harness now waits only for doubts to end, and so strikes in more states than before.

## Costs

A move with several new replicas promotes none until all have caught up. A joint leader asks every follower at once. While an upgrade from 0.3.0 lasts, moves take the old steps.
