# An archive is a chain of versions

**Problem.** Every backup was a full one, passed through one machine and could not resume. A fire lost all since the last, and a deleted collection was gone in 20 s.
`src/coordinator/archive/README.md` has the design that was built. Unless an option below has numbers, it was rejected by reasoning.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a restore learns that a version ended | A note with its id and box. Links are loaded in order | Shipping the old version again doubles the links. Loading in any order loses history: `Store::adopt` ends a version where the next one that it knows begins. Merging ends into the base first needs each link indexed by shard, which is 24,000 entries every 15 s |
| What keeps versions until they are archived | The horizon waits for the archive | A pin over a span does not keep the rows of closed workspaces. A backup's pin stops all history from expiring, so only a base has those |
| How shards are read | The old stateless pages, in slices that wait for the disk off the loop | A sweep on another thread would spare the block cache, but has state at the leader, and format 3 needs the old path anyway. This is the first thing to try if bases evict too much |
| Who writes | One part for each host and link | One for each shard is 25 times as many objects at Nordkart's size |
| Merging | In memory, up to 64 MB, in aligned windows. Large links expire behind a new base | Greedy groups by size: two archivers could make links that overlap in part, and each remove what the other needs |
| Undeleting | A copy under a new id, by the code that restores one collection | Reviving the id is instant. But a workspace that rebased meanwhile has skipped its clashes there, and its landing folds rows into the kept layer |
| A large revert | One request, staged without a limit, holding the horizon | Steps that can be resumed would show a workspace with part of the undo |
| Naming an import | Its commits share a batch, and leave a landing's notes | Reverting by time and box would undo other people's work too |

## Measured

`docs/operating/sizing.md` has the runs. The machine was overloaded throughout, so the 5% limit on the mix's loss and the gates are not shown.

- Pacing, by itself, on 1 GB of cold heavy features. Without it a base ran at 66 MB/s a node with a search p99 of 34 ms, in one run. With it, 21 to 26 MB/s and 13 to 17 ms, in three.
- An idle map of 2,167 shards on three nodes used 541 and 594 ms of CPU in 10 s, and 756 and 696 with a link every second: about 7 µs a shard and link, and no part. The hosts still visit each shard that they lead; a canvass could spare that.
- In a restore of heavy features, 46% of the CPU goes to the threads that read and validate, which happens twice: before the cluster is touched, and on loading. For lean ones it is 25%, with 39% on the loop and 30% in flushes.
  So it reached 87 to 99 MB/s on one core in the better runs, and 51 for lean ones. Sending coded rows, as large commits do, is the next step.

## What went wrong

- A restored workspace showed an older version than its base had, in 2 of about 3,400 seeds with `--archive` (7003238 and 7029943 at `798afb31`). Shards merged while a part was being loaded, so a feature's third version came before the end
  of its first. The first was taken to last until then, and the second was dropped as known already. The present map was right. `Store::adopt` now shortens such a version, which makes the order within a link irrelevant.
  Forbidding merges during a restore was rejected, since one collection can arrive in a busy cluster for a day.
- An undeleted collection came back without its description after a restart, since a catalogue's pieces held only those of live collections. Looking into that showed an older fault: after a deletion, a large catalogue's checkpoint reused a file with one description too many.
- A revert was first given 0.2 s for each MB. With 80 ms round trips and one shard, 120 MB ran out of time.
- The simulator first demanded that there be no gap under a long hold. Three seeds of 500 had one, all where a disk filled, which is when the archive must let go.
- A new SeaweedFS master stalls writes for 13 s unless it is told to make one volume only.
