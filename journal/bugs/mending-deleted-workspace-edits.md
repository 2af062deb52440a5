# Mending after an override deleted workspace edits that had survived

- **Found by** an independent tester (a model), on the fix for [ghost features](override-leaves-ghost-features.md).
- **How.** A range of ids went on empty. Three workspaces still had their 100 edits each in the shards of their places, and the pass took up to five away.
- **Cause.** It restored a lost home from a whole copy only in the live map, and took a workspace's copy for a stray.
- **Fix.** It restores both alike.
- **Test.** `TornCommits.CostAWorkspaceNoEditThatSurvivedBesideALostArea`. In the tester's script the pass then only added edits. The script still fails in a run that loses both of an edit's shards.
- **Cost.** None.
- **A regression of that,** found by an independent tester (a model): an insertion's edit lies only at its home, so a restored image had none. It landed, but `/changes` did not list it. The pass now mends all edits
  first, and gives a restored image that still has none a whole edit. `TornCommits.LeaveAWorkspaceNoInsertThatItDoesNotList` shows it.
