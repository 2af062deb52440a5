# Consensus: what a replicated write may cost

## The problem

A host holds hundreds of Raft groups, most of them idle, and the headline figure is operations per CPU-second.
So an idle group must cost nothing, and a write must cost few wake-ups. I knew the second from a profile of
2,000 fixes a second on three nodes: `finish_task_switch` was the top symbol at 15%, `fdatasync` 12.5% and
`sendmsg` 13%, while the Raft core was under 1%. On one-core VMs a sync was then measured at 14 context switches
and 0.3 to 0.5 ms of CPU, and a packet at 0.1 ms: 67 fixes a second on a node took 35% of its core.

## Choices made at the start

- **No heartbeats in the core.** Hosts ping each other, and the core is told who is reachable. The risk is a lost
  message that no heartbeat repairs. I weighed an epoch per pair, which needs a bump at every place where a
  leader can vanish, against a digest of who leads what, which is computed from the state and so cannot be
  forgotten. I took the digest. 51 idle groups send exactly the pings (a test counts them).
- **The log is the only mutable file.** Checkpoint descriptions, ballots and tombstones are records in it, and
  are written again when their segment is to go. There is no manifest to keep in step with it.
- **Zeros ahead of the tail, not recycled files.** One sync in several hundred grows the file. I did not measure
  recycling: this machine's ext4 has no journal, so it could not have shown a difference.
- **Entries are served from memory only.** A follower that misses more than a quarter of the budget gets a
  snapshot. Reading old entries back from the shared log would need an index per group.
- **Followers pull snapshots.** The receiver knows how many it can take, and a damaged replica can pull from
  any member, also when there is no leader.
- **All followers campaign at once** when the leader's connection closes, with a rank to break the tie, instead
  of waiting out a random timeout. In simulation the longest of 50 outages was 16 ms after a kill and 1.49 s
  after a power loss, as a client sees it. That left no margin under 1.5 s (real processes reached 1.51 s), because
  silence was counted in whole ticks. One extra timer now ends it at exactly a second: 1.25 s, with the same
  tolerance for stalls.

## Making writes cheaper

All on a shared 32-core VM at a load of 37 to 59, three nodes, runs of 5 to 10 s. Latency and CPU figures moved by
a third between identical runs, so I trust only the counts and the large effects.

**Paced syncs (commit 2bfac60, removed).** After a batch with three or more waiters, wait 2 or 4 ms. Two runs each:

| Pause | Syncs per proposal, 2,000 fixes/s | Mix at 6,000/s: search p50, ms | Mix, 32 clients: ops/s |
| --- | --- | --- | --- |
| none | 0.94, 0.79 | 5.0, 0.5 | 6,525, 10,176 |
| 2 ms | 0.30, 1.03 | 3.7, 0.9 | 8,017, 7,941 |
| 4 ms | 0.22, 0.32 | 23.6, 30.0 | 4,862, 4,977 |

I expected only fixes to pay, and they have 25 ms to spend. But searches got much slower, most likely because they
wait for writes in flight that they overlap. And at saturation the log thread was 5% of the CPU, so there was
little to win.

**A lazily fed third replica (the same commit).** It showed nothing beyond the noise, and I dropped it. That was
the wrong test: on three busy nodes group commit has already merged the syncs. The cost is in large clusters of
lightly loaded nodes, where every write has a sync and a packet to itself.

**Thrifty replication (commit f6a1850, kept).** Built for that case. Just enough followers are asked at once, the
same ones in all of a host's groups. Everything else rides on the pings: the other replicas' entries, commit
indexes, their acknowledgements, and commands that nobody waits for. It also removed ten pings a second to every
peer, which I had added to narrow the restart rule's blind spot without counting what they cost.

| Fixes only | Before | After |
| --- | --- | --- |
| By construction, one write alone | 3 syncs, 8 packets with the commit index | 2 syncs, 2 packets |
| 200/s: voluntary context switches per fix | 18, 19 | 13, 14 |
| 200/s: syncs per proposal | 2.38, 2.39 | 2.71, 1.90 |
| 200/s: fixes per CPU-second | 736, 784 | 1,003, 831 |
| 2,000/s: fixes per CPU-second | 1,739 | 2,169 |

The two builds also differ by twenty minutes of other changes. I did not find out why one run synced more; on so
loaded a machine the fallback to all followers must fire often.

The price: a commit now waits for the slower of two disks, not the second of three. So after 8 ms the leader asks
everyone, keeps doing so for 200 ms, and prefers whoever answered first. The same hedge fixed a stall of 100 ms in
shards whose *follower* had lost power, where I take `confirm()` to have asked only the dead one. I chose a fixed 8 ms over an
estimate: where disks or links are slower than that, it degrades to asking everyone, which is right there.

An idle node of three used 0.36% of a core, catalogue included.

## What simulation found

| Bug | How it showed |
| --- | --- |
| Recovery dropped entries that came before an older checkpoint's record | Lost commits, in a few of 5,000 seeds. It needs two checkpoints in a row, a cut of the log between them, and a crash |
| A damaged leader was repaired while still leading, and led its term twice | The oracle's one leader per term |
| A damaged replica needed a snapshot at an index that nobody else could commit without it | No progress, 1 of 5,000 |
| A straggler from a follower's earlier life made the leader forget its doubt and fall quiet | No progress, 1 of 500 |
| `leader()` named the likely successor during an election | Shard maps kept the guess for the whole term. "A hint" in the header was too weak a contract |

## One follower notices first

On separate machines, about one power cut in ten left a shard without a leader for 1.5 to 2.1 s, and pauses and partitions never did. Simulated power cuts, 400 of
them with jitter, never did either. The difference was that a real machine boots again, and resets each connection when it is next used. One follower then campaigns
early, is refused twice by the other, which still trusts the leader, and backs off. When the other at last campaigns and has the shorter log, it is refused in turn, and both wait.

Resetting one connection in the simulator gave 26 slow failovers in 100, up to 2 s. A candidate now asks again at once whenever a rival with a shorter log shows that it has lost its
leader too, and all 100 take under 1.26 s.

## A follower of the dead

While timing the history checker on five real processes, I destroyed one just as a partition healed. In two runs of four, many shards and the catalogue
then had no leader for good, with two of three voters up. My first guess was the restart rule, since nodes had restarted. But those two had not, and one of them reported no trouble at all, which means that it believed in a leader.

A follower drops its leader when that peer is *reported* gone. A late message can make it follow a peer that was reported gone before, and no second report comes. It then refuses every
trial vote. Dropping messages from such peers would do too, but would delay catching up after a partition. Instead a follower never rests while it cannot reach its leader.

No seed could have found it, because every simulated node came back in the end, and that cures it.

## Two voters on one node

Once seeds could end by destroying a node, 2 in 8,000 stalled with voters like "1 2 3 2". A replica was moving between two threads of node 2, which
for that moment held two votes of four.

| Option | Why not, or why |
| --- | --- |
| Remove the old voter first | Two voters survive no failure at all |
| Swap them in one step | The majorities before and after need not meet |
| Joint consensus | The general answer, and it would cover zones too. A new stored form of membership, and every rule about doubt to argue again |
| Count a node once, and only if all its voters agree | Chosen. For this swap it has the same quorums as joint consensus, and it stores nothing |
