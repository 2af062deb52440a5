# Fewer searches that cross machines

## The problem

Towns are cut finely, and neighbours are kept on different hosts ([scatter.md](scatter.md)). So nearly one search in five asked a second machine: 0.31 to 0.40 of the 1.4 packets that an operation cost on 21 nodes.

A throwaway program ran the real cuts and planner on generated maps, and drew 20,000 searches for each of 60 rankings of towns. A **leg** is a further shard that a search needs.
Loads are in hosts' shares, for the median ranking, and leave out the work of the legs.

## Squarer cells

| A cut may lie within | Shards of 200 million features | Legs |
| --- | --: | --: |
| 40 to 60%, as before | 24,219 | 0.192 |
| **30 to 70%** | 24,515 | 0.173 |
| 10 to 90% | 25,414 | 0.176 |

## Where followers go

The planner now gains by having a leader follow the shards that adjoin its own. On 120 nodes, with one set of weights in the three middle rows:

| Teams | Peers | Legs to another host | Busiest host | ... after 40 handovers |
| --- | --: | --: | --: | --: |
| Within six places on the ring, without that gain, as before | 8 | 0.173 | 2.13 | 1.40 |
| Within two, without it | 4 | 0.173 | 2.09 | 1.42 |
| Within six | 8 | 0.102 | 2.24 | 1.63 |
| Within two | 4 | 0.103 | 2.36 | 1.79 |
| Fixed teams of three | 2 | 0.103 | 2.47 | 2.03 |
| **Within three, with the weights as built** | 4 | 0.110 | 2.21 | 1.60 |

In three zones, two places and three give the same teams. The last row is from before a move of several replicas was made 30% dearer, which keeps one new node among 120 under 300 copies.

We expected fixed teams to exclude followers on neighbours' leaders. They do not: three adjoining shards settle on one team, with three leaders. So fixed teams save as many legs, and half the pings.
They lost on the tail, since a handover cannot take load out of a team, and on repair, which has two senders. The commit "Try fixed teams of hosts" has the rule. It ran only in this model.

**Locality is paid for in the tail.** Weights that left 0.056 legs raised the busiest host to 3.7. Even as built it is 4% higher, and 14% after handovers. By calculation, four senders also rebuild a large node in twice the time that eight did.

- With any host as a follower, legs were 0.066 against 0.092 on a smaller map, but a host had 78 peers.
- Sending a search to the leader of its south-west corner changed nothing. Placement was not biased to suit that.
- Weights three times as large gained little, and made a node's return cost 35 copies where its test allows 10.

## Standing grants

A follower needs a grant, and asking for one costs as much as the leg. So grants come with the pings, for 15 s after a search has crossed. They took 2.6% of a profile.
At first a follower still renewed any grant over 50 ms old, which gave back 0.06 packets an operation.

Many searches still ask: the session's token is newer than the grant, the grant is over 200 ms old, or the search is a fix's. Those that do not ask may miss other clients' commits of the last 200 ms. The p99 of staleness rose from 0 to 90 ms.

[upkeep-by-the-host.md](upkeep-by-the-host.md) has the runs with real nodes.
