# Two voters elected each other over the commits of a learner that they had promoted

Found by the simulator: seed 167,118 at `281b66e`, one of 280,000. It was listed as a stall of unknown cause, with shards copied in a loop.
It is a loss of committed entries, with one old disk.

## How it was traced

I built `varde-sim` at that commit, and it gave the same failure. With each attempt's votes printed (the trace's hash stayed the same), all 851 attempts
of the last write had one `mismatched` vote: a shard claimed its keys from before a split, while its child owned half of them. The copying began with those
attempts. The parent's history:

| Second | Event |
| --- | --- |
| 7.64 | Voters 1 and 2, and learner 3 |
| 8.34 | Node 2 loses power. Its disk is intact |
| 8.46 | Node 1 promotes node 3, and the two go on to commit entries 93 to 105, with the split |
| 9.96 | The disk of node 1 goes back to second 7.5 |
| 10.46 | Node 2 wins a unanimous election of voters 1 and 2. Node 3, which was up all along, "discards committed entries that its leader does not have" |

## Cause

A unanimous election counts votes in doubt because one voter has lost nothing of any commit. But the next membership's majority may hold only half of an even
number of voters, and that half may be the one old disk. Every cluster that grows from one node passes through two voters.

## Fix

With an even number of voters, the pre-vote of a unanimous election also needs their learners. One that knows of its promotion refuses, and stands itself. One that
is still a learner grants whatever its log, or an uncommitted entry could block every election. No message or format changes.

`Promotion.ThatOneVoterMissedAndTheOtherForgotKeepsItsCommits` shows it. Without the fix, all three replicas applied another history. It was not played on real processes.

Cost: a shard with two or four voters and a learner, which has no majority of sound voters after a power cut, also waits for the learner, or for `trust-disk`.

Not chosen: to commit a promotion only once a majority of the old voters holds it. After a restart a replica does not know that an old promotion was committed,
and would demand that majority again.
