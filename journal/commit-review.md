# What a second reading of the commit path found

The simulator had passed hundreds of seeds. We read `shard/` and `db/` again against the model and a list of known traps,
and wrote a failing test for each suspicion before changing anything.

| Fault | Why the model and the seeds had missed it | Test in `testing/sim` |
| --- | --- | --- |
| A deleted feature stayed in a shard that had a copy. The delete overtook the insert, whose outcome had not arrived there. | A shortcut skipped new ids when comparing the rows of two pending parts. It takes a blind write, at once, with one lost message. | `Overtaking`, case 0 |
| The same after a workspace's commit. | Edits were compared with other writes only at a feature's home. The model has no workspaces. | `Overtaking`, case 2 |
| Two workspaces kept one deleted feature, and the second overwrote the first. | A seed did find this. A dependency would have fixed it, but editors may drop those, so it became a layer of its own. | `Workspace.ThatRevivesAFeature...` |
| Holds taken in turns starved a fix. | Each hold was capped, but not their sum. | `Holds.TakenInTurns...` |
| A few small patches could load any number of 16 MB features. | Only the request's body had a limit. | `Transaction.OfSmallPatches...` |

For holds we also considered letting any write through after 7 seconds. Then every fix would wait that long for as long as
the chain lasted. Instead a write waits only for holds that were taken before it, or within 250 ms. The next holder may need
one more rebase, within its lease.

A hundred writers to one workspace through three nodes was a suspicion that did not hold: all commit.

The reading missed a deadlock that the simulator found half an hour later: a frozen shard gave no vote, and its neighbour
could not absorb it without that vote. We had checked each half of a merge for safety, and neither for progress.
