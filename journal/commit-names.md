# What names a commit

## The problem

A revert takes a timestamp, and two commits can share one. If the one that the user means has expired, a revert finds only the other, and undoes that.
0.3.0 prevents this with residues: a timestamp's lowest ten bits follow from the commit's oldest collection, so two that share it leave traces for equally long.
A workspace that took back every write to its oldest collection, or was written under 0.2.0, had a wrong residue or none.

## Options

- **Give out a longer name, and delete the residues.** Not built, though it was the plan. A bare timestamp then proves nothing once any collection has lost that time, which is after five minutes
  wherever one has no history. Either every such revert gets 409, which breaks each program that passes on a reply's `commit` or an ETag, or it takes the only commit that is left, which
  widens the wrong answer from one kind of workspace to all commits. The longer name cannot stand in `commit` either, since clients compare that with ETags and snapshots.
- **Keep a note of every commit for as long as the longest history.** Exact, but one collection with a year of history would cost a row for each fix in all the others. Not built.
- **Count what a workspace has left in each collection.** It mends the residue of new workspaces only. Not built.
- **Use the landing's own note.** Chosen. We expected to have to store something, but each landing already leaves a note with its workspace's id, and that stays as long as any collection's history does.
  The revert fetched it, and threw it away for having no changes. Now it counts as another commit with that timestamp, also for landings of earlier releases.

A commit also has a full name now: its timestamp and a `pick`, which a feature's history gives, and which for a workspace is its id. The map page uses it. With it nothing is inferred.
The residues stay, only so that a bare timestamp keeps working. The replies of transactions and the feed still give the timestamp alone.

It costs a feature's history one look for a stamp for each version that it lists.
