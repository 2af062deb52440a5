# One mechanism for undeleting, and for restoring one collection

Twelve scripts of independent testers lost or revived features here, and no seed played an undeletion. `src/coordinator/archive/README.md` has the design. These were the choices.

**A try's name.** The copy's collection number, which is already never given twice, even across an override of the catalogue. The hash of the arguments remains only as who asked, so a repeat finds its try.
Undeletions for one name race, and the first to finish ends the others. Letting the later one end the earlier, as runs of a restore do, would have had two polling clients end each other's tries for ever.

**When a copy may be cleaned.** Holding its horizon in the catalogue until the finish was the first plan, and a further step that seals the copy the second. Both fail at a follower that hears from the catalogue
before it has applied its log. So the replica's own log decides, and the finish needs no further step. Neither plan was built.

**Showing that it is whole.** Acknowledged pages are the argument, and a count of the copy against what was sent is a check that does not share its assumptions. It covers live features, not history or the copies in further shards.

**When the original may go.** When every replica has the copy would be exact for a node that is down, but not for one that returns with an old disk, and it needs a new message. So the original simply stays for its time.
It is listed apart, as `originals`, because programs that undelete the only deleted collection of a name would otherwise find two. The price is twice the room for a day, which a purge ends.

No stored type gained a field. A copy uses `Shelved::revision`, and an original `Shelved::original`, which they had no other use for.
