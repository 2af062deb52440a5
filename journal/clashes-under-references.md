# Clashes under references

## What a workspace's listing shows

**The problem.** A sign's fate in a rebase depends on the answer for its road, and the listing showed one result for each clash, worked out alone. See [the bug](bugs/an-approval-covered-an-unlisted-deletion.md).

| Option | Why not |
| --- | --- |
| Store each clash's own `merged`, whatever the other answers are | `"theirs"` for a road would leave its cleared signs detached, although their clashes were uncontested and answered by `"merge"` |
| Fold a sign's clash into its road's, with one answer | A turn between two roads would tie their clashes together, and a network of turns all of them. Clients that do not know the nested form would hide a contested sign |
| List what comes back as further clashes | Every script that answers by name would have to answer features that it never read or wrote |
| **Show both extremes** | Chosen |

The listing runs the rebase's own function twice: with every clash answered `"mine"`, and with all given up. A feature with several causes that get different answers takes each field from one of those two results.
None of the options was built but the last, so there are no numbers to compare.

## What a writer has not seen

**The problem.** A [deletion](bugs/a-deletion-took-signs-that-its-writer-never-saw.md), a split or a [new reference](bugs/a-new-sign-landed-on-the-wrong-piece.md) acted on the present map, whatever map its writer had looked at.

One class, `Oversights`, finds all three cases from one input: the time of the writer's map. The ways in differ only in how they ask.

| Option for asking | Why, or why not |
| --- | --- |
| A 422 with a token, as for joints | A checkout could not give up its deletion, since only a clash has `"theirs"` |
| One time for the whole request, up to which all is accepted | A user who answers one road's clash would accept another's signs unasked |
| **A sync: a clash, answered by a time for each edit** | The time is that of the newest feature that was listed, so a later sign asks again, and a list may be cut short |
| **A transaction: 409, answered by a receipt** | It needs nothing new in the protocol, and a loop that reads again goes through |
| A workspace: a dependency on its referrers | It would be an uncontested clash, which `"merge"` answers unasked, and a search of the whole map would pin history everywhere |
| **A workspace: 422 at the landing, answered by writing the reference** | It is how a new sign on a deleted road was refused already |

Versions alone would ask too often: a sign with a new text is no reason to hold up a split. So history is consulted where there is any, and only then does a newer version count as seen.
