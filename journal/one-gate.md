# One gate before a copy is destroyed

**Problem.** Testers (models) found three more ways in which a node destroyed the best copy of a shard after a majority had lost data: by a snapshot, by a leader's entries, and by leaving for a staler successor. Each had its own rule, or none.

| Option | Why not, or why |
| --- | --- |
| Stop the whole node, as for a diverged founder | It exists, and keeps everything. But the node's other replicas would be lost to the cluster just after a majority has failed, and a wrong guess would stop a sound node |
| Refuse the snapshot or the entries until there is proof | The group may need this very replica for its majority |
| Keep the copy as a dormant replica, in the log | Its entries would be rewritten with every turn of the log, its machine would answer routes and inquiries, and the release before could not read that log |
| Keep it as a file that names the checkpoint's data files | Chosen. It costs no copying of data, the replica goes on, and deleting the file is the operator's word |

The rules are in [src/replication/README.md](../src/replication/README.md#the-gate).

## Telling a stale copy from one that nobody weighed

After an override, most copies that are overwritten are merely stale, and setting those aside would make `varde status` fail after every recovery.

| Option | Why not, or why |
| --- | --- |
| Compare with the heir's last entry | Exact, but it would have to travel in every later membership, and says nothing across splits and merges |
| Mark a disk whenever its stock is taken | `varde status` takes stock too, and would mark a node that has just returned |
| Mark the disks just before disks are given up, and take a leap of the membership as the sign of an override | Chosen where the copy's own group lives on. Across a merge it [erred both ways](bugs/leap-across-a-merge.md) |
| Compare the time of the override with the copy's last word from a leader | The lost nodes and the survivors need not have shared a clock, and an idle shard logs no time |
| Where the group is gone, go by the catalogue's list of overrides, and mark a disk for each that all its copies are later than | Chosen. An override's name says whether it gave up disks, so the catalogue stores nothing new |

The seeds of `LostMajority`, `OverriddenAfterMerges`, `TwoSurvivors` and `LaterNode` demand that no weighed copy is left aside.

## Would the seeds catch the patch that was taken out?

[That patch](closed-after-an-override.md#a-survivor-that-missed-a-split-and-a-move) let a stale copy go on beside a later one with the same keys and epoch. Its code no longer applies, so we put its rule into `find_last_copies`:
a dismissed copy that has missed members is refounded at once, covered or not. None of the 60 seeds of `LostMajority` noticed, since only one node lags there. `TwoSurvivors` was written for it, and 10 of its 20 seeds then lose houses.

## Noticing what an override has torn

| Idea | Result |
| --- | --- |
| Ask the other shards' votes | A committed vote names its other parts only while those may still ask, and stamps name none. By the time of an override, nothing says where else a commit wrote. Keeping that would add to every commit across shards |
| Ask which workspaces the shards have landed | Built: such a workspace [is closed again](bugs/workspace-without-its-pin.md) |
| Refuse all reads from the survivor's last commit until the mending | The override now knows whether it gave up disks, but a survivor that lost nothing cannot prove that. Every pin of that span would end, which `AnOverrideThatLostNothingEndsNoPin` forbids. Not built |
| Say when the lost time began | Built: an overruled shard's leader logs the date of its last commit |

## Left

[A command reads the copies](rescuing-a-copy.md). The gate is not in the model, which has neither snapshots nor splits.
