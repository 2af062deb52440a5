# Using a whole machine

Three nodes of four threads passed the gates at only twice the rate of three nodes of one. A study at 16,000 operations a second blamed two things: the busiest lane took up to 31% of the requests, and syncs a commit
rose from 0.24 to 1.66. It proposed that any thread search any shard, and that a node have one log. **Nothing here is kept, and the gated rate was not measured again.**

## At saturation neither is the limit

Three nodes of four threads, 3 million features, the plain build and no long edits, on a quiet 32-vCPU VM whose other cores ran the generator and, in two runs, another benchmark. The mix from 384 clients for 6 s:

| | Thousands a second | Microseconds an operation | The idlest and the busiest lane, % of a core | Syncs a second |
| --- | --- | --- | --- | --- |
| As it is | 69, 70, 91 | 162, 148, 122 | 61 to 71, 52 to 84, 60 to 83 | 2,640; 3,026; 2,852 |
| Lending connections | 67, 68, 93 | 166, 155, 124 | 61 to 78, 60 to 83, 68 to 79 | 2,894; 2,920; 2,817 |
| Files in memory | 86, 92 | 126, 117 | 63 to 86, 60 to 86 | 3,559; 3,487 |

With 90,000 a second offered, and other towns every 6 s, it completed 88,000 to 94,000 at 118 to 125 microseconds, far outside the gates. With its files in memory that was 117, and with lending 131 to 144.
One-thread nodes took 95 to 102 on a smaller map. So four threads complete a little over three times as much.

The 2,500 to 2,800 syncs a second of those runs are about **0.24 a commit, as with one thread**. The study's 1.66 came from spreading one thread's rate over four: a calm lane does not wait to batch.
Files in memory bound what one log could gain: 6% at the fixed rate, and a fifth in two closed loops, where the third run on the disk was as fast without them.

## Lending connections lost

Sockets, HTTP and signing are two thirds of a search, and need no shard. So in "Lend a busy lane's connections, and read a turn's requests first", a lane above 70% moves a connection every 20 ms to the idlest lane,
which passes the searches back as messages. That lets any thread serve any shard with no shared store.

We expected it to help just after a change of towns. On one node of three threads, with 24,000 searches a second on one town that changed every 3 s, on a machine at a load of 50:

| | Microseconds a search | p99, ms |
| --- | --- | --- |
| As it is | 55, 52, 53 | 197, 106, 819 |
| Lending | 63, 59, 68 | 154, 176, 1,425 |

The hop encodes, copies and compiles again, and wakes two threads. The tails of so busy a machine say little, but nothing speaks for it. It was not tried on a quiet machine near the gated rate.

## Options that were not built

| Option | What it needs | What it could give |
| --- | --- | --- |
| Teams of the same lane on each node | A preference in placement | Two peers for a lane on three nodes, not up to eight, and so the batching of one link for the node with nothing shared. A leader could then move among only three lanes |
| One log for the node | A shared segment is freed only when every lane has checkpointed; recovery, the sealed stop and full disks become the node's; a conversion of released folders | At most what files in memory gave |
| One link to each peer | A thread that reads for the others, or a lock | Fewer packets, for one more wake-up for each. The hop above suggests a loss |
| Any thread reading any store | The owner gives out a grant, as to a follower, with an immutable view of its files and a memtable that can be read while it grows; a block cache for each reader, or a shared one | No hop, and a hot shard's searches on every core. Answers would be as old as a follower's |

The last is the only one that removes a limit. Before building it, record each lane's load and the slow syncs in the seconds that miss the gates, at 50 to 70% of the peak. Averages over a run, as above, hide both.
