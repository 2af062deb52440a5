# A lost split still won after a power cut

**Found by** an independent tester (a model), attacking [the first fix](child-of-an-outvoted-split.md).

**Showed as** later commits leaving the map in 44 of 44 runs, if the two other nodes had lost power, and also if the returning node paused. Once, `varde admin rescue` missed 13 of them.

**Causes**, from the nodes' logs. The tester's guess, that the objection ran out, was only the last of three.

1. After the restart the others asked the outvoted parent for later members, and it named its forks. That made their blank children sound, and a sound one did not object.
2. The true parent's leader heard of the children, and did what is right after an override: it cut their keys off, as a shard that never got a leader. No current replica then had those keys, so nothing gave the children up.
3. Beside that leaderless shard, the objection lasted five seconds.

The shard that was cut off then went without being set aside, except by a race on the returning node. In the run that was traced, only that race kept the later commits. It is the likely cause of the 13, though that run did not repeat.

**Fix.** A confirmed leader that has a key, and that no override has revived, proves that no other group has it.

- A blank replica objects for as long as a current one on its host has the key, and also when it is sound. The time limits are left only for holders that are not current, and a pause does not count towards them.
- The leader cuts nothing off for a rival without a leader. If most of the rival's voters lack it, the leader tells its holders to set it aside and drop it (`Disown`). This needs no `.aside` file on the returning node.
- If a rival has won, the leader is set aside before it cuts anything off. So is a replica in doubt that has objected, and then ends without a merge.

| Considered | Why not |
| --- | --- |
| Look the child up among its parent's forks | That list takes hearsay, and had the lost forks in it on all three nodes. It is also short, and the parent may have been merged away |
| Let the leader simply outrank the child | The child would be deleted as a leftover, with the lost commits |

**Tests.** `OutvotedChild*AfterAPowerCut`, `OutvotedChildWhoseFilesAreDeleted`, `OutvotedChildThatPauses*` and `OutrankedChild`. The simulator meets the tester's very case in only one seed of 20 without the fix, and that of the pause in none. The other kinds fail in every seed.
`VictoriousChild` had the child win by deleting the files. That no longer does it, so it now moves the parent away.

**Cost.** One message of format 5. A sound blank voter may now hold up an election beside a leftover. The parent serves nothing until its rival is dropped.

**Left.** The child is still elected if none of its voters has the parent any more (`OpenOutvotedChild`). And if both histories have split, the lost one to a later epoch, a restart of both other nodes leaves the true child without a leader. Plain kills suffice, as a later tester showed. Routes show it as outdated, so it does not stand.
It then loses its keys and is set aside (`OpenOutrankedChild`; with several threads only since [a later fix](true-child-deleted-as-if-merged.md)), or waits for an override (`OpenOutrankedByNothing`). Letting it stand would end the rule that keeps old disks from reviving a merged shard.
A child whose leader was only paused could fill blank replicas without any vote, but in the simulator it resigns as it wakes (`OutvotedChildThatWakes`).
