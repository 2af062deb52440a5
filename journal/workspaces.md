# Workspaces

## The problem

An edit of days must see a stable map, stop nobody, be refused only for real clashes, and land at once however large
it is. PostGIS refused about 90% of fixes under an open town-wide edit, and then the edit.

## Fencing, avoided

The plan had requests register their extent in a home record, and commit and rebase seal that record and fence each
shard, with a lease in case the sealer died. Instead every change to a workspace is an ordinary transaction that also
rewrites its home record. The commit expects the version that it validated, so there is no seal, fence or lease, and a
conflict listing is a pure function of one timestamp. The price: changes to one workspace are serial, and each tracked
search that reads something new costs a commit on two or more shards.

## Landing without a pause

| Option | Pause for others |
| --- | --- |
| Apply the overlay when the commit finishes | Grows with the edit: several microseconds a feature |
| Build invisible files beforehand, then flip them | Constant, but every replica must stage files, and redo it after each merge |
| Read through committed overlays until they are folded | Constant, but searches, validation and writes each need a second path |
| Fold on first touch | In proportion to what the request touches |

We built only the last. A landed workspace is part of the map at once. Whoever is about to look at some live rows
folds those first, and a background task does the rest. Folding changes nothing that can be observed, so replicas do
it at their own pace, outside the log. [performance.md](../docs/reference/performance.md) has the commit times.
Searches later came to read through instead: see [bulky-work.md](bulky-work.md).

## Merging fields

If mine changes a road's shape and theirs its speed limit, no single shard can compute the merged feature: the new
shape may lie in a shard that has never seen theirs. So a commit that finds such changes first rebases, which is safe
as there is no clash. It holds back just the writes that would need merging, or a busy city would outrun it.

## Answers that lose nothing

`"mine"` laid the fields that had been *written* over theirs. A `PUT` writes them all, and a nested object was one field, so a
colleague's change to something that I never touched was reverted. The hold recipe answered `"theirs"`, which dropped half of a split.

An answer now merges three ways, from the base, mine and theirs. That needs nothing stored, so old workspaces get it too, and a
listing can show the result by calling the same function. Key order and `2` against `2.0` are no difference, since clients change both in
passing.

| Option | |
| --- | --- |
| Record differences in place of written fields, so that a `PUT` seldom clashes | A blind write of the base's own value would then lose to a colleague's without a word. So what clashes is as before, and only the answer changed |
| A new answer in which theirs wins a contest | It always lands, but a split road that a colleague reshaped would again lose its shortening unseen |
| A new answer that is refused at a contest | Built, as `"merge"`. A program that must land answers the contests with `"mine"` or `"theirs"` |
| Refuse every answer for a feature written after the listing | It would end settling a clash by hand and answering `"mine"`. Only `"theirs"` drops that write, so only it is refused |

A model that replays changed paths, over 2,000 random pairs of edits, corrected the first version twice. Removing an object was
called contested when the other side had only removed one of its keys, and my mend of that missed real contests.

## What the simulator found in the first ten minutes

- **A real hole in serializability.** Dependencies were tested against the base and theirs, but a search in a workspace
  sees the base with its own patches on top. Move a road into an area, search that area, and a later change to the
  road's other fields was merged in silence. Now each merge is also tested against every state that the patch has had.
  The first idea, recording a read by id for each patched feature that a search returns, misses features that the search
  did not return but would have.
- **A lost update.** Two workspaces both kept "mine" over a deleted feature, and the second never looked where the first
  had put it.
- **A rebase refused with 410** after a long review, because a clashing feature's home lay outside the pinned area. A
  listing now pins those homes too.

## Holds that leaked

A hold let two kinds of write through, and the checker excused both. Either could refuse a held commit.

- **A write that was older than the hold** passed at once, so that holds in turn could not starve it. Granting holds in order with
  waiting writes would be exact, but a write to several shards waits at its coordinator, where no leader sees it. Instead a write
  passes later holds only after six seconds, which is the same worst case for it.
- **A change to another field of a patched feature** merges, unless a search saw the workspace's own version. Stopping all merges is
  simple, but makes writes wait that cannot clash. The feature's home now tries the merge against its dependencies, and
  stops the write in doubt only if the feature reaches other shards.

## Naming an old receipt's clashes

Once history is gone a digest says that the answer changed, but not how. We had listed every feature with a newer version.

| Option | |
| --- | --- |
| Keep tombstones | Receipts never expire, so neither could they |
| An invertible sketch in every receipt | Any size of answer, but only a few differences, no client ids, and a cost for every row of every search |
| List the answer in the receipt | Exact, at about 25 bytes a feature |

We built the last for answers of up to 32 features; a fix reads about ten. It also saves reading the old answer again for a
recent conflict. For a larger answer, if the features without a newer version add up to the digest, the others have all arrived.
Otherwise the refusal says that it is incomplete, and keeps suspects apart from clashes.

## The cost of showing `merged`

Listing 15,000 clashes got slower when each began to show its merged feature. The reply grew from 16.5 MB to 22.2, and the merge built two JSON
parsers for each pair of differing values and a path for each field. It now does neither for plain values and untouched fields. In seven
alternating runs under a load average of about 40, release 0.1.0 took 229 ms at the median (195 to 253), the first version 335 (310 to 374), and this one 297 (197 to 364).
