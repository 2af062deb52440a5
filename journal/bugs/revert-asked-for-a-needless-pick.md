# A revert asked for a pick where no other commit could have had the timestamp

- **Found by** the history checker, in 3 of the first 500 seeds, once it demanded a cause for each `ambiguous`.
- **It showed** as 409 with one commit to choose from, for a workspace that had taken back all its writes to its oldest collection. The guide lists no such case.
- **Cause.** `may_hide_another` took the [residue](../commit-names.md) from the collections that the commit had changed. The timestamp had another, so it passed for one from before residues, and any expired collection was a suspect.
- **Fix.** The residue is read from the timestamp, which is all that another commit would share with it.
- **Test.** `LoneCommit.NeedsNoPickForAWorkspaceThatTookBackItsFirstCollection`, and the seeds.
- **Cost.** None.
