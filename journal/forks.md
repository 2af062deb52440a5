# Keeping a split durable

A split is one entry in the parent's log. Each replica that applies it makes the child from its own files, so nothing is copied.
I had taken "the entry is committed" to mean "the child is on a majority". It does not: a replica has the child only once it *applies* the entry.

## How I knew

Seed 23046363 at e9ac2cd left a shard without a leader. Its three voters were all blank, and its only state was on a learner, by luck. One voter had
lost its disk. One had been behind, and skipped the entry by a snapshot. The third had helped to commit the entry, and was removed from the parent
before it heard so. A script without the learner then lost the whole shard to **one** lost disk. About 400,000 earlier seeds had not shown it.

## Options

| Option | Why not, or why |
| --- | --- |
| Split only while every voter keeps up | Narrows the window, and does not close it. A cluster of three with a node down could not split at all |
| Make whoever discards a log apply its committed forks first | It must learn which of its entries are committed, from a sender that has compacted them. That takes a stored list of forks, with no clear end. Not built |
| Hold the parent until the child has committed an entry | Chosen. The parent already waited for the child's first checkpoint. While it cannot checkpoint, no snapshot reaches past the fork, so nobody can skip it |

The hold needs nothing stored. A parent that has not checkpointed applies the fork again after a restart, and so waits again.

## What the first version got wrong

| Mistake | Found by |
| --- | --- |
| A congested follower dropped the child's first entry. Only the parent's checkpoint could relieve it, and that waited for the child | 1 seed in 8,000 |
| After a restart, a child that had long since committed held its parent until it had a leader | Reading |
| Damage to the child released the parent, and the shard was lost to one bad block | A review by a second model, with a script |
| A voter could leave behind a fork that was proposed but not yet committed. The child then lacked a majority while the parent had one, and the held parent filled its host's memory | The same review |

The last is why the shard says which commands may fork. Waiting for an empty log before each change of members would starve under load.

## The node that missed the split

A blank replica looks like a wiped one, so it is in doubt. If another node dies before it is repaired, the child waits, though two of
three are up and nobody restarted. I first decided to document that, as a cousin of the restart rule's wait. The review showed that it takes no race: a
node is cut off for a while, and another dies as it returns.

| Option | Why not, or why |
| --- | --- |
| Put each member's life in the split command, as proof that the child is younger | Exact, but changes stored formats, and must be handed on through every move |
| Tell the node which forks it is skipping, and let it judge by its parent's barrier | Chosen. It is the rule that a replica already uses when it applies a fork, and nothing new is stored |

| Seeds without restarts that end by destroying a node, and use no override | Stalled |
| --- | --- |
| Before, among 8,000 seeds, with half of the eligible ones destroying a node | 17 |
| After, among 30,000, with all of them doing so | 10 |

That is about a twelfth of the rate. Some of the rest were chains of splits whose news came in the wrong order, which a second review scripted, and which now pass. What is left: the trusted replica is
forgotten after ten seconds without a message, and the list of forks is lost when its holder restarts.
Trust is given once, because a blank replica's votes were not recovered, and a second trust after a restart could vote twice in a term.

Both of those were later closed, each with a script that fails without it: a host remembers which idle blank replicas were sound, and the list of forks is stored with the checkpoint.

## A tombstone that told of no forks

Two seeds that end by destroying a node left a shard without a leader. In both, a node had missed a split, and the parent had then moved away from it and from a second node. The first asked, and the second
answered from its tombstone, which kept forks only if the parent was dissolved. So the parent's replica was deleted without hearing of the child, whose blank replica stayed in doubt. Every tombstone now keeps its forks.

Seed 502027 of `--destroy`, which began this, had moved and passed. We found these two by playing its scenario with other seeds for the schedule, so it is not known to have had the same cause.
