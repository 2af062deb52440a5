# Rolling only from the release before

**Problem.** 0.5.0 compared formats in 209 places in 116 files, nearly all so that it could run beside nodes of 0.2.0 to 0.4.0. Each new feature had to be thought through for
mixed clusters of three releases, CI built three old programs, and several known losses and wrong answers existed only in such clusters.

**Choice.** A node runs only beside the release before. Every release's stored data still opens.

## How an old node is known

| Option | Verdict |
| --- | --- |
| A format in the hello | The plan, and a wrong guess. The hello of 0.5.0 is byte for byte that of 0.3.0 and 0.4.0, and 0.5.0 takes one with a further field for malformed |
| Raise the peer protocol | It would cost 0.5.0 a full stop |
| The version that the catalogue lists for the node | After a full stop it is out of date for every node, and the catalogue needs messages to bring it up to date |
| **The format at the head of every message** | Chosen |

Every message has always named its sender's idea of the cluster's format, and a node drops unread what names one that it does not know. So this version starts at 5 instead of 1, whatever its
catalogue says, and drops what names less. An old node then refuses the new one by its own released code, and logs that it is too old.

One sender names less and is not old: a node of 0.5.0 on an empty disk. Each dropped message is therefore answered with an empty one, which teaches it the format. Its next try passes. The log
complains only of a sender that has not learned in three seconds.

A node of 0.5.0 that hears this version also names 5 from then on. So in a cluster of three releases the oldest is cut off by both, and no entry that is written by today's rules can be passed on to it.

## What may run before the format has risen

A cluster of 0.4.0 that is stopped whole keeps format 4 in its catalogue until every node has reported, or has been removed.

| Part | Before the format is 5 | Why |
| --- | --- | --- |
| Replication, shards and placement | Run by today's rules | Their comparisons only asked what peers could read. A dead node must be drained, and an override may be needed, before the format can rise. A new leader still commits above a ceiling that an old log has |
| The catalogue's commands | Keep their old rules | Its log replays, and its copies must agree |
| Clients, and changes of accounts, backups, restores and archives | Get 503 | One check in dispatch stands for those in each route |
| Chores: mending, archiving, checks of rules, expiry | Wait | One check in `Catalog::leading`. Removing a dead node does not wait for mending, which `TornBeforeAFullStop` shows |

Raising the catalogue's format at once, without the nodes that are down, would have spared the 503. It was not tried: the rise to 5 starts the comparison of all copies of the catalogue, which wants every node.

A disk of an earlier format asks the catalogue about overrides before it first drops an entry. It knew that from the format in its log, which now rises with the first write. So it makes a mark, which stays until the catalogue has answered.

## What is left

43 comparisons name a particular earlier format. 28 choose the rules of the catalogue's commands, three are the refusal and the two waits, and the others read old files, backups, archives and caches, or speak to old clusters from the command line.
The server and tools lost 500 lines net, where 1,200 to 1,500 had been estimated: most comparisons were one clause, and changing one voter at a time is still the way for a single voter.

## Tests

Old programs had two jobs in tests. Where they ran beside this one, the tests went, or now use 0.5.0. Where they only made stored data, each situation was played once more by the released program, and what it left is in
`tests/kept/scenes`. The programs of 0.2.0 to 0.4.0 were built for that from their commits, with `-O1`.

The simulator can still play an early format in the catalogue, but no longer in shards or logs. So its tests of full stops show the catalogue's rules, and the kept folders show the rest.

What went wrong:

- Replication's tests and the shard's transcripts had run at format 1, since nothing raised it. So the transcripts showed logged ceilings, which no cluster had used since 0.3.0, and one test of full disks expected a write that format 3 refuses.
- The simulator makes a clock leap by injecting a message, which named format 1 and was refused. Five tests noticed.
- `varde status` at a refused node showed the old ones as down, and advised to replace them. It now says first that they may only be too old.
- Two scenes first ended with a power cut sooner than their tests had, and 0.5.0 opened them just as this version does. Collections that were mixed up in the last half second are not closed, since no cache has saved that.
  And survivors of an old override that have all just rebooted stop as diverged when the node that it passed over returns. Both are known issues now.
- A disk that has never noted a format has 0, and not 1. The first version of the mark took every new disk for an old one.
