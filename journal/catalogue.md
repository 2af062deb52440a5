# The catalogue: one small log that everybody copies

## The problem

Every host needs the collections, the pins, the clean-up horizon and the shard map, and must keep serving when their
owner is down. At 25,000 shards the map is about 1 MB. Sent whole to 1,000 hosts, that is a gigabyte from one core.
Spreading an import or losing a zone changes most of it within seconds.

## What was built

**Hosts run the catalogue's own commands.** A command is a pure function of the state (`catalog/state/state.cc`), and the
edition is the number of commands that succeeded. An update is therefore a slice of the log. A copy remembers about as
many bytes of commands as its image has, and sends the image to anyone further behind. The first plan was a version on
every row and a query for "changed since". It needs tombstones for pins and merged shards, and a second apply path for
each table, so it was dropped unbuilt.

Because every copy can make an update, **any host can relay one**. A heartbeat's reply carries an update of up to
2 KB. For a larger one it names the host's parent in a tree with 16 branches. A host whose parent fails asks the leader.

**Figures stay out of the log.** Sizes, loads and liveness live in the leader's memory. A heartbeat carries only the
shards whose report changed, and all of them again for a new leader.

**The map is a set of claims.** For each key the highest epoch wins; for one group, the highest term and the highest
membership version, each on its own. The result does not depend on order, so the same class takes the log, redirects
and a host's own replicas. A merged-away shard needs no message: a newer claim covers it.

**A submission has a ticket**, whose verdict is kept until the horizon passes it. After that the ticket is refused.
Commands that are merely idempotent were not enough: a late copy of "add pin" after "release pin" would hold history
for ever.

**Horizons count elapsed time.** The leader logs ticks of its monotonic clock, each with the cluster time. The horizon
is the cluster time of the tick that is one window old. A clock that jumps 1,000 hours ahead moves nothing until the
window has really passed. A pin's lifetime starts at the tick after it was added, so it is never short.

## Measured

`varde-scale`, at commit 445c0d8. These are all the messages to and from the leader's node, its shards' included, in
virtual time.

| Nodes, shards | Idle: messages/s, KB/s | A median node, idle | Spreading: KB/s | A zone is lost: KB/s | Rebuilding: KB/s |
| --- | --- | --- | --- | --- | --- |
| 10, 200 | 55, 3.3 | 45, 2.8 | 1,244 | 27 | 16 |
| 100, 2,000 | 276, 16 | 34, 2.3 | 4,740 | 404 | 185 |
| 1,000, 8,000 | 565, 35 | 25, 1.6 | 3,701 | 1,945 | 590 |

The tree against no tree, with 200 nodes and 4,000 shards (`kRelayFanOut` set above the number of nodes):

| The leader's KB/s | Start | Spreading | Zone lost | Rebuilding |
| --- | --- | --- | --- | --- |
| Every update from the leader | 952 | 43,854 | 1,452 | 1,578 |
| Large ones down the tree | 319 | 4,811 | 809 | 283 |

The price is one more heartbeat of delay for each level. Requests do not pay it, since a host that turns one away says
where to go.

With real processes (`scripts/bench/elastic.py idle`: 200 nodes and 25,000 shards on one busy 32-core machine) the median
node uses 0.5 to 0.6% of a core and 38 MB. The busiest ordinary node used 1.3 to 2.3%, measured 20 s after the shards
had spread, and the catalogue's leader 2.6%. So the aim of 1% holds for the typical node and not for every one.

## Wrong guesses

- **Two heartbeats a second seemed free.** With 200 nodes they cost the leader 8.5% of a core, mostly in the kernel. The
  period now grows by 10 ms a host, up to 4 s, and is halved for a host whose shards are changing.
- **The leader was a node of its own tree**, so it served twice its share. A test that counts copies found it.
- **Sending to the last known leader** of a shard looked harmless. If that host is dead, the request is then in doubt,
  and a shard without a majority answers 504 when it could answer 503. The router now asks the replicas who leads, and
  sends only to a host that has answered since its connection closed. Only the first request is in doubt.
- **A fixed timeout for each try** would restart any request that takes longer. The first try stays alive while later
  ones go out, and is dropped only when another leader is known.

## Not done

Every host holds the whole map, twice. Planning visits every shard and runs on the leader's event loop. Well beyond
25,000 shards, hosts should cache only what they use, and planning should move to another thread.

## Heartbeats up the tree

With [processors simulated](cpu-model.md), the leader of 1,000 nodes had 999 peers, took 475 heartbeats a second, and was 30% busy in every other second, when it had roused them all.
Slower heartbeats would not remove the links, and gossip would make a second way to learn the map. The tree of relays was there already, so heartbeats now climb it, gathered for
100 ms at each level, and the changes come down with the replies.

| 1,000 nodes under 12,000 operations a second | Before | After |
| --- | --: | --: |
| The leader's peers for heartbeats | 999 | 16 |
| Its requests a second | 475 | 62 |
| The most peers of any node, for any kind of message | 999 | 57 |
| KB of heartbeats a second at the leader | 142 | 141 |

The bytes still grow with the cluster, since the leader plans from every shard's figures. Every node also calls the leader once when it starts, and after the leader or its own deputy fails.
When a zone of 100 nodes in 300 was lost, the status showed every shard led again after 4.0 s instead of 2.8, since reports first tried dead deputies.
