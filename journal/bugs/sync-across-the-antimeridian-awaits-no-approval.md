# A checkout across the antimeridian could not ask for approval

- **Found by** an independent tester (a model), who checked offline sync, as a lead.
- **It showed** as a 400 at every sync of a file with `--bbox 176,-20,182,-15`, if its collection required approval.
- **Cause.** The workspace got the checkout's box. A search takes one that passes 180 degrees, and a workspace does not.
- **Fix.** If the cluster refuses the box, the workspace has none.
- **Test.** `test_edits_across_the_antimeridian_land_when_approved`.
- **Cost.** One more request for such a file.
