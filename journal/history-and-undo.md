# History is the old versions, kept longer

**Problem.** A bad edit could not be undone after five minutes, and nobody could see who had changed a feature. The store already ends versions into files that live
searches never open, and a feature's home has each of them whole. So history needed no new copy of anything. It needed answers to four questions.
[past-figures.md](past-figures.md#history-and-undo-020) has the figures.

## Who promises what, when hosts cache the catalogue

Each collection with history has its own horizon, which trails by real time as the cluster's does. It starts at the cluster's horizon of that edition, and never falls. A shard with an old catalogue
can then only have dropped what is below it, so a longer retention needs no round of the shards. Comparing `now - historySeconds` at each shard was the obvious way, and is wrong twice: it promises
what has gone when the setting rises, and a restore's leap of up to eight days expires a week of history at once. Horizons stand still while a backup runs, which is simpler than pinning a span.

Dates need the leaps too. The catalogue notes the lead of cluster time over its leader's wall clock whenever that moves by a second, and backups carry the list.

## Thirty days for a landed workspace

| Option | Cost |
| --- | --- |
| Two pins for each landing | 3,000 landings a day make 180,000 pins, and the cluster holds 100,000. In a projected collection each pin covers everything, so nearly every version would stay. Not built |
| Copy both images at the fold | An import through a workspace takes twice its space for a month. Not built |
| **A note in each shard, for which clean-up keeps what began or ended then** | Only those versions stay. A shard that is being restored must not clean up until it has its notes |

With no pin at the commit's time, the revert's workspace cannot have that base. It opens on the present, and an edit whose feature has changed since carries the version that the commit left. Reviews
report those edits, and everything after that is the ordinary merge. The workspace can also be read anywhere, which one on an old, bounded base could not.

## Two commits, one timestamp

I had taken this for a coincidence of clocks. It is systematic: all transactions that rest on one overwritten read commit a nanosecond after it, and a test gets four at once. Versions do not name their commit,
and the authors' notes have only a box. Making timestamps unique would have meant changing the votes' windows.

So replicas write stamps as they apply a commit, and the log carries only a short signature. Three things keep that cheap. A commit of one feature has none, since a change without a stamp is a commit by itself.
One stamp speaks for 256 features. And it is written as already ended, so it never enters a live file. Only where a version must keep its author is there a live stamp for each feature.
In a profile of the mix on three nodes, where two fixes in three have several writes, making, sending and storing stamps took 0.4% of the servers' CPU time. Flushing them comes on top, and was not measured apart.

The rule that no stamp means one feature is false for commits of format 1. Reverting one would have offered each feature as a commit, so those are refused.

## One commit or two

The first revert opened a workspace and then filled it. The simulator found it unanswered after ten seconds, since each step had its own deadline. `f6e0e73` let it go on in the background. Then
two seeds met an overloaded node between the two commits. The empty workspace could not be discarded, or the retry key would name a workspace that is gone, so a mere overload became a 504.
Now the opening commit delivers the staged writes. That is less code, and no empty revert can be committed by mistake. The price is that a revert must finish within the recent window, as any opening must.

## Does the checker notice?

Seven faults were put in by turn: clean-up ignores long history, or landings; later changes do not clash; a revert does not check that its commit is whole; deletions are not listed; a backup
leaves history out; stamps are ignored. Each failed one of the first eight seeds.
