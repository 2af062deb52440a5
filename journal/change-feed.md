# The change feed has no log

**Problem.** A tablet wants whole commits in an area, in order, resumable at any node, including deletions and features
that moved out. No shard sees a whole commit, a feature has copies in several shards, and shards split under the reader.

**Options.**

1. *Tail the Raft logs.* Logs are truncated, fork at splits, and hold prepared parts in arrival order, not commit
   order. A commit can also land in the past. Not built.
2. *A change row per write.* Doubles the rows of every fix, for a feed that most clusters never read. Not built.
3. *Read the versions.* The store already keeps `[begin, end)` and prunes by both. A feed page is then an ordinary read
   at `until`: it leaves a lock and waits for prepared writes, so nothing can later commit beneath what it reported.

I built the third. My first sketch had each shard send the features that began or ended, with an ownership rule to
send each once. It broke on a feature that moves between two shards inside the area: one sees a deletion and the other an
insert, possibly on different pages. So shards now send only marks (time, collection, id). The coordinator takes their
union, which needs no ownership rule, and fetches each feature at its home at that time. That one lookup also tells
`deleted` from `left`.

**Measured,** following all pages of one commit from Python, on three nodes of a machine at load 40, one run:

| Features in the commit | Feed, 1,000 a page | Feed, 10,000 a page | A plain search, 10,000 a page |
| --: | --: | --: | --: |
| 10,000 | 0.21 s | 0.14 s | 0.06 s |
| 100,000 | 3.1 s | 1.7 s | 0.85 s |

Every page then rescanned the changes from its start to `until`, because the trees are not ordered by time. At these sizes
that hid, but it is quadratic. Server CPU seconds to follow a backlog of commits of 500 scattered points, 1,000 changes a page,
on one node with one thread, on a busy machine (ranges are over two to five runs):

| Changes in the backlog | 100,000 | 400,000 | 1,200,000 |
| --- | --: | --: | --: |
| Each page scans | 0.42-0.65 | 4.1-4.8 | 38 |
| Read 16,000 ahead, sorted in a `std::map` | 0.50-0.61 | 4.1-4.6 | |
| The same, sorted in batches | 0.39-0.70 | 3.1-3.5 | 26 |
| **Keep all that the shards' answers settle, up to 64,000** | 0.84 | 3.2 | 10 |

I expected reading ahead to be the whole cure, but the map cost as much as the scans that it saved. After that, every shard
still sent a full share and all but one share was thrown away. The marks are complete up to the earliest place at which
any shard was cut off, so the node now keeps that much. A single huge commit gains less, since its marks come shard by shard,
and a short backlog may cost more than it did. The scans also go in slices now, and wait for the disk off the loop.

**What it cannot do.** Single commits exist only for the recent window. A pin keeps one moment, not what follows, so an
offline tablet gets the net difference as one commit. For a feature held as a stub, a shard knows only that it may
match, so the feed can report the removal of something that the tablet never had. Applying that is harmless.

**Authors.** A row per written feature would double the writes, and a landing writes no rows at all. One row per commit
at a fixed key would add a shard to most fixes. Instead each part that already exists carries one note whose box surrounds
the commit's changes, so splits copy it to wherever those features go.
