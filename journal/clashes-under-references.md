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
