# What answers after an override

**Problem.** An overruled shard served at once, though its rows might disagree with their copies elsewhere until the mender had passed. An area that no disk had
answered 200 with nothing in it. Both were said in `varde status`, which a client does not read.

## Until the copies have been compared

| Option | Why not, or why |
| --- | --- |
| Close the whole map while the catalogue has an unmended override | Simplest. But the pass needs every shard and goes a page at a time, so one shard's override would stop a national map. Not built |
| Close the overruled shards | Chosen. A group already stored an override's name until the catalogue had it; it now keeps it until it is mended, and its children inherit it |

The other shards all hold the last acknowledged version of each feature, so they agree among themselves. The old pass could spoil that: from a rolled-back home it wrote the older
version to its old place before it came to the newer copy. It now ends a layer's stray copies first, which moves a feature in one commit, and visits homes with missing copies again afterwards.

The mender reads homes as clients do, so its reads carry a flag. That is a field of format 4: during an upgrade from 0.3.0 reads by id still pass. They give the home's version, which is the one that stays.
Votes always pass, since one pass is enough while clients write. A shard that a node of 0.3.0 leads behaves as in 0.3.0.
So an upgraded node refuses an override while such a node runs and votes in a waiting group. Refusing while any runs would also cover one that is given a replica before the mending, but would end overrides during upgrades.

Merges were refused when offered, but a neighbour that had already frozen was still taken in. It is now declined.

Refusing at once failed seed 197 of `--destroy` at `e41cac21`: the catalogue changed its leader, the pass began again, and shards were still closed 4.5 s after the last override. A pass now outlives
its host's leadership, and a closed shard holds a request for 4 s before it refuses.

The price: if some other shard has no majority, an overruled one stays closed with it, where it used to serve.

Opening it after a comparison with the shards that answer was thought through, and not built. The overruled shard cannot know whether the absent one is unrelated: a lost commit may have moved one of its features there, and left no trace here.
It would show the feature at its old place. The absent shard lost nothing and serves as soon as it has a majority, so a search would then list the feature twice. To prevent that, every shard would have to hear from the catalogue before it serves again,
which makes any restart depend on the catalogue, for the sake of an override.

## Reads of the time before the mending

A mirror was the worst case, since it kept a lost commit for good, even one of a single shard. A resume token now counts the cluster's overrides, and an older one gets 410 as `since`.
A harmless override thus costs each mirror a download. `varde sync` compares what both sides hold, and is not refused.

Of an override, groups and the catalogue recorded only a name, and whether it was mended: no time, and not whether anything was lost. None of these was built.

| Option | Why not |
| --- | --- |
| Refuse all times before the mending | That time is not recorded. If it were, an override that lost nothing, as in `--destroy`, would end every pin, all history, and the base of every open workspace |
| Refuse them only if the pass rewrote a row | The count is in one leader's memory, and its successor finds the rows already mended. A count of zero proves nothing either: the pass compares present rows, so it misses a feature that was inserted and deleted in the lost time |
| Compare the copies that an old read finds with their homes | It would catch a stray copy, but not a missing one, since the answer has no row to compare |
| Record the last time that each overruled shard is sure of, and the end of the pass, and refuse the times between | The narrowest, and it spares older pins. But a survivor cannot tell whether the lost disks had more, so it also refuses after a harmless override. Workspaces with a base in that span would need a way on |

A second model, which had written none of this, built a fifth. The evidence is in the shards' history, so it need not be recorded beforehand: once the present is mended, every disagreement is an
ended version whose lifetime differs between its home and a copy. The pass compares those too, and the catalogue keeps each as a **tear**: a box, a home and a span. Only a read that touches one gets 410.
That survives a change of leader, finds what came and went, and refuses nothing after a harmless override. Beyond 512, neighbours are joined, which refuses more than it must.
An overruled shard opens with the edition that has the tears, so it needs no fence. Reviews and rebases read at homes and are not refused, which is a workspace's way on.

| Found on the way | Cause | Fix |
| --- | --- | --- |
| **Loss.** Minutes after the mending, a live feature vanished | Lost commits had moved it to a neighbour and back. No present row differed, but a merge takes a version to end where the next that it knows begins | Such a row is written again. Merges wait until the past has been compared |
| **Wrong answer.** After `accept-loss` and a rebase, a workspace listed a feature twice | The heir had a copy of the image but not of the edit, so the image agreed with itself | It gets its edit back. I first looked in the rebase and in the search |
| Shards were closed for 22 s in `--destroy` seed 8003450 | The pass had doubled, and an override that came just after its start needed a second | The past is compared in eight parts at once, and a young pass begins again: 8 s. I did not measure the two apart |

The price: the pass now walks all kept history, and shards stay closed for that long. That was not measured on a large map. A commit that is lost in every copy leaves no trace, and stays in the fault model.

## A survivor that missed a split and a move

It gave way to the parent's later copy, and with that deleted the last rows of the child, whose keys then had no owner. Offering those keys to `accept-loss` would have been less work, but gives up rows that a disk has.
So in `56e0f887` the survivor first copied its replica under a new id, as a leftover for the rules for missed splits to cut down.

**That lost confirmed commits, and was taken out.** A reviewer (a model) let the later survivor miss the split too. The copy and the parent then have the same keys and epoch, and by our reading both race to reclaim them.
On real processes the older rows won in 6 of 12 runs, and in none of 12 without the copy. Nearly 6,000 seeds had not shown it, and nor did a script in the simulator, so `tests/failures/test_two_survivors.py` guards it.

Copying only beside a higher epoch is the next thing to try, but two stale survivors could still race. Nor does it help if the parent has a majority elsewhere, and deletes the leftover before any override. Both cases have [since been fixed](bugs/last-copy-deleted-on-a-tombstone.md).

## Areas that no disk has

| Option | Why not, or why |
| --- | --- |
| Take the keys on, and refuse requests that touch them | Needs a stored mark that follows splits, a command to clear it, and format 4. Not built |
| Do not take them on until the operator says so | Chosen. The existing `Reclaim` entry is the record of the acceptance, so nothing new is stored, it works during an upgrade, and nothing has been given up if a disk is found meanwhile |

## Before format 3

Format 2 neither passes an override's name on nor looks for later copies, so an override is refused there. My first refusal left an old cluster that had lost its majority no way on, since only the catalogue raises the format. So if every node answers that it knows format 3, replication uses that at once.
A new cluster used to begin at format 1 and rise when all founders had reported.
With the map closed below format 3, a founder that died first would have closed it for good, so a cluster is now founded at its program's format.
