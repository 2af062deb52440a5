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

`docs/operating/sizing.md` has today's runs. These first ones were on an overloaded machine.

- Pacing, by itself, on 1 GB of cold heavy features. Without it a base ran at 66 MB/s a node with a search p99 of 34 ms, in one run. With it, 21 to 26 MB/s and 13 to 17 ms, in three.
- An idle map of 2,167 shards on three nodes used 541 and 594 ms of CPU in 10 s, and 756 and 696 with a link every second: about 7 µs a shard and link, and no part. The hosts still visit each shard that they lead; a canvass could spare that.
- In a restore of heavy features, 46% of the CPU goes to the threads that read and validate, which happens twice: before the cluster is touched, and on loading. For lean ones it is 25%, with 39% on the loop and 30% in flushes.
  So it reached 87 to 99 MB/s on one core in the better runs, and 51 for lean ones. Sending coded rows, as large commits do, is the next step.

## A quicker restore

The aim was 100 MB a second a node, and a time that falls with the nodes. Three one-core nodes, folders in memory, `dd1cbe95` and the new build in turn:

| Seconds | Before | After |
| --- | --- | --- |
| Heavy, 779 MB | 7.5; 8.1; 8.0 | 6.6; 6.9; 6.0 |
| Lean, 4 million features | 11.1; 11.8; 11.5 | 10.9; 8.8; 10.4 |

| Change | Why | Gain by itself |
| --- | --- | --- |
| The check gives a voucher, and the load does not validate again | Validating was a quarter of a heavy restore each time. Trusting the command's word would have let forged rows in, and a node's own memory is no use, since another may load the part | The table, presumably: the next three hardly matter on three nodes |
| The command waits until the empty shards have spread | It loaded at once, wherever they were. An import already waited | Not timed apart |
| Parts of different shards are dealt first | A shard's parts are listed together, so few leaders had work at a time | Not timed apart |
| No shard merges while a cluster is restored | Found by reading: in a long restore the empty shards would merge again before their turn. A test shows it. One collection's arrival still allows merges | Not timed, since no run was that long |
| Looking up all of a page's ids before adding any (`731a9b30`) | The misses of the cache should overlap | None. Look-ups were 10% of the profile before and after. Taken out |

Lean features stay at 40 to 61 MB a second on one core, since they take 135 bytes as stored: that is up to 450,000 a second. No function has over 4% of the profile. Coded rows in the log should give about 15%, by the profile, and were not built.
Only shipping finished files would double it. Twelve nodes of one machine used up to a third more processor time than three, and we did not find out why.

## Beside the mix

In a profile of the mix at 9,000 a second, the archive's own functions had about 1% of the samples. The three pairs in `sizing.md` say 2, 11 and 2%.

With data eight times the memory we looked for a rate at which the mix alone keeps the gates, and found none. Its search p99 was 13 to 102 ms at 1,700 a second, 15 to 19 at 800, and 13 to 15 at 300. So a single cold search of heavy features is too slow,
and no queue is the cause. Links added about 4 ms to that in each of three pairs, which is not explained. A cold lean map was not tried.

A base rests four times as long as it reads, so it may take a fifth of a loop, and its compression comes on top. Keeping it within 5% would make it five times as long: some seven hours for Nordkart, during which a new archive protects nothing.

## What went wrong

- A restored workspace showed an older version than its base had, in 2 of about 3,400 seeds with `--archive` (7003238 and 7029943 at `798afb31`). Shards merged while a part was being loaded, so a feature's third version came before the end
  of its first. The first was taken to last until then, and the second was dropped as known already. The present map was right. `Store::adopt` now shortens such a version, which makes the order within a link irrelevant.
  Forbidding merges during a restore was rejected, since one collection can arrive in a busy cluster for a day.
- An undeleted collection came back without its description after a restart, since a catalogue's pieces held only those of live collections. Looking into that showed an older fault: after a deletion, a large catalogue's checkpoint reused a file with one description too many.
- A revert was first given 0.2 s for each MB. With 80 ms round trips and one shard, 120 MB ran out of time.
- The simulator first demanded that there be no gap under a long hold. Three seeds of 500 had one, all where a disk filled, which is when the archive must let go.
- A new SeaweedFS master stalls writes for 13 s unless it is told to make one volume only.
