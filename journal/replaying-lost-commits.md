# A checkout replays its lost commits

## The problem

After a restore, a checkout moved each row's base back and sent the rows as they were. Testers (models) showed five losses with that one root:
half of a colleague's split went out as one's own, an addition and the clearing of its default became one addition, a deletion and a later drawing became a join,
a fix of a piece spread over the whole road, and an edit that undid another tablet's lost edit counted as landed.

## The design

1. **The file keeps commits, and owes those that a cluster lacks** (`clients/python/varde/commits.py`). Each is a batch of its own, with the map that it was drawn on. It takes the way of any batch: clashes, parts, approval. The rows are not touched, and take in nothing until no commit is owed.
2. **A lost version is unknown** (`src/api/sync/lost_bases.h`). No split is traced from its time. The edit lands unasked only if the feature has its base's shape and old values.
3. **So is a lost map.** Joints ask about each new dead end that was drawn on it, as they do about those from before the rule. A workspace whose upload was lost is not the batch.

## Options

| Option | Why not |
| --- | --- |
| Fold the file's own edits, without the colleagues' | It ends the first loss only. The server's rules act on commits, so any folding changes the result |
| Put each lost commit back in the rows in turn, as a rebase of commits does | It needs no second place for answers. But a clash would hide the user's later and unsent work, and rows cannot go while a GIS has the file open |
| Give a replayed commit's successors the new commit as their ETag | The first commit may have been merged with a colleague's lost split, so the ETag would vouch for another shape |
| Contest every edit of a lost version | A file's second commit is nearly always made to its first, so each would ask |
| A new member of an edit to mark a lost base | A 0.6.0 cluster refuses members that it does not know. The greatest time as `since` means to it that no split came later, which is what it did before |
| Have the file tell which ends met a line when they were drawn | It would spare true dead ends the question. Files of earlier releases and transactions have no such record |

A wrong guess: that a commit can be replayed byte for byte. An addition would get a new UUID, which the old way had kept by accident. It now takes the UUID that its row got.

## Costs and limits

- One request for each lost commit, and one approval for each where that is required. With one node on a crowded machine, three runs each in turn: 20 lost commits of the same 200 features took 1.9-2.0 s, and 0.7-0.8 s folded by 0.6.0. One of 10 took 0.4-0.5 s, against 0.4 s.
- Three tablets made 14 random commits in turn, and synced in random order after a restore. In 37 of 45 games the map came back exactly with no answer. In the other 8 a tablet was still asked.
- Under joints, each dead end that was drawn after the backup's moment asks once, unless it was drawn on a map that the backup has.
- "mine" on an edit whose result the map has writes nothing, so an older edit that another file sends later still lands. The clash says to sync that file first.
- A file in which an earlier release has turned lost commits into unsent edits keeps them so, even if a further restore has those commits.
