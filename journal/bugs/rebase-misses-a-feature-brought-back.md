# After `accept-loss` and a rebase, a workspace listed a feature twice

- **Found by** seeds 8 and 10 of `TornCommits.CostAWorkspaceNoEditThatSurvivedBesideALostArea`, once survivors kept more of their shards.
- **How it showed.** A search gave the workspace's version and the map's.
- **Cause.** The feature's home and the workspace's edit were lost. The mending brought the feature back at its empty home, where a review takes it for a new one, so the rebase did not lay the edit over it.
- **Fix.** The mending gives the workspace the note by which a review looks for revived features.
- **Cost.** One row for each such feature.
