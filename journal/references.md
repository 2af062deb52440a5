# References

**Problem.** Deleting a road that a sign refers to succeeded under `enforce`, where PostGIS refuses. The two features may lie in any shards, and either edit may be a week old.

## Keeping the rule

| Design | Against |
| --- | --- |
| Count the referrers at the target | Each new sign writes its road, so it clashes with every workspace that has read that, and a popular target is a hot row |
| A row for each reference, at the target's home | A deletion needs one shard, but workspaces, reverts, backups and mending must all keep a new kind of row |
| A read of the target and a search of the index, as premises | A deletion asks every host |

Only the last was built. It is the unique key's machinery, and the search is now shared with that. A write that leaves the field alone reads nothing. The read of a target by id covers only its existence, so a fix of the road disturbs no sign.

## Consequences are writes

A cascade is worked out before the commit, and becomes writes of the same request. Rights, approval, schemas, generated fields, history, reverts and staging then apply with no code of their own.
The writes run twice at one timestamp: once to learn what they delete and repoint, and again with the consequences. The check that follows does not trust them. If a sign arrives in between, it finds an orphan, and the request is planned again.

A landing could have cascaded over signs that came after the workspace's deletion. It refuses instead: nobody has seen those signs, and an approval would cover less than lands.

## Splits and joins

A join deletes a feature, so a plain cascade would delete the signs of a road that is still there, and `refuse` would forbid every join. References therefore follow the ground, whatever `onDelete` says.
Among several heirs they take the largest. The nearest would suit signs, but a referrer need have no geometry or the same coordinate system. For the same reason nothing moves when the split feature keeps its id, which also spares each split a search.

An independent tester (a model) found two ways in which signs ended on a stub. Pieces that all copied a deleted road's UUID left it to the first, so the key had merely changed hands.
Moving the signs to the largest would have overruled somebody who gives the UUID to one piece on purpose. So the largest of those that ask gets the UUID, and no sign is written.
And a workspace's ties go back to its base, so a piece that was cut off earlier counted as an heir when the rest was deleted. An heir of a feature that the workspace has reshaped must now lie on its last shape, or state its sources.

## When the deletion is given up

Being ordinary writes, consequences outlived their cause: after `"theirs"` to a join, the road was back and its signs stood on the other.

| Design | Against |
| --- | --- |
| Work them out again at the landing | A reviewer would not see them |
| Drop every edit of a feature that referred to the road | It drops what the editor wrote there too |
| List the referrers in the deletion's edit | Up to a million in one note |
| **Each referrer's edit lists its causes** | Chosen. A rebase that brings a feature back reads the edits of the referring collections, and only if the workspace has had consequences |

An entry keeps the field's earlier value only if that was not the base's, so a later rebase cannot make it stale. A client's write of the field ends the entry.
The same happens without `"theirs"`: of two equal joins that kept different ids, the later one's deletion lapses.

An independent tester (a model) found two faults in that. A road's key had passed to a new piece, which has no effects, and the piece's deletion was then the cause: the road returned without its sign. So a rebase first blames each effect on the returning feature that had that key.
And a sign that a join had passed on came back with a road that no longer had its ground. So only a field's first effect can lapse. The checker has neither case; `tests/fields/test_given_up.py` does.

The edit also lists the defaults that nobody wrote, and those give way to a colleague's value. To let every value that equals the default yield would drop typed ones in silence, so a piece on the live map is still contested.

A piece of a piece copies that default as if it were typed. At a merge it now inherits the mark, by the ties' steps, if it still has the same value.

A turn between two deleted roads was erased by the first deletion, so the second never saw it, and `"theirs"` for the first left an orphan. What comes back is now held against the deletions that stay.
One whose road has an heir is still left to the editor, since a cascade there would delete what a join keeps.

## When "mine" brings back their deleted road

Its signs stayed deleted.

| Design | Against |
| --- | --- |
| Restore whatever referred to it in the base, and differs now | It needs no history, but revives a sign that a colleague had removed on purpose, and misses one that was put up after the base |
| Keep a permanent note of each cascade | Up to a million features in it, for every deletion |
| **Undo what the deletion's own commit did, from history** | Chosen. It does nothing where no history has that commit, and a sync has no rebase to do it in |

## Measured

The manual has the times. The nodes' processor time for a fix of a field was 2.0-2.7 ms without rules and 2.9-3.1 with all of them, for an insert 1.7-2.9 and 3.8-7.2, and for a deletion 1.9-2.2 and 6.6-8.4.
An insert paid for searching every host for a UUID that the server had only just made. Nobody can know that before the commit, so it is now left out, except at a landing, and an insert costs what a plain one does.
A cascade stays at about two and a half times. Reusing its first search for the check, and that search's rows for a look-up, saved two of its five reads and no time: 2.1-2.9 ms against 2.1-2.7. It was taken out.
What remains is the vote of every shard on the premise that no other feature refers, where a plain deletion commits at one shard in one step. Only the second design above would end that.
A fix without rules took 4.4-6.3 ms, against 4.9-5.6 before this work, in turn. That is within the machine's noise.

The first seeds rarely caught a missing premise. A deletion searches longer than a new sign looks, so the two seldom overlap unless they are made to. Writers now meet in rounds, and each premise's absence shows in roughly one seed in ten.
