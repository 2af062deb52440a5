# Zones that are far apart

## The problem

An independent study (by a model) put 30 ms between three zones. A search's p99 was then one round trip, a fix's four, and a street's commit took eleven. Adjoining shards had their leaders in different zones.

## The choice

A setting names the zone whose hosts lead. It is a cost in the planner, and no rule, so a zone that is too small or partly dead still serves: its hosts are given leaders up to 65% of a processor, and hand them away themselves from 90%.
The gap keeps leaders from going back and forth.

The setting is off by default. With zones a millisecond apart it would leave two thirds of the machines nearly idle, for no gain.

Elections do not know of it. Replicas are in different zones, so the heir of a dead leader is in another one anyway, and the planner hands the shard back.

## Measured

`scripts/bench/far_zones.py`, with nine nodes and 30 ms between zones. The machine had a load of about 100, and its relay is in Python, so each figure includes milliseconds of waiting. Single runs of 6 to 10 s; p50 and p99 in ms:

| | Every zone leads | One zone leads, two runs | Target at p99 |
| --- | --- | --- | --: |
| A routed search | 3, 128 | 7, 168; 7, 78 | 10 |
| A routed fix | 44, 236 | 55, 295; 67, 397 | 85 |
| A plain client's search | 37, 80 | 40, 94; 38, 80 | 40 |
| A street's commit | 406, 745 | 393, 737; 311, 565 | 145 |

Every shard was led from that zone, but **no gain is shown.** The first two rows need a quiet machine.
The office asks any node, which then makes every step of a commit across zones. Passing such a request whole to a node of the leaders' zone would cost one round trip in all, and is not built.

## On quiet cores, and with forwarding

The gain had been hidden by the crowded machine. The same script for 10 s, on eight quiet cores; p50 and p99 in ms:

| | Every zone leads | One zone leads | And forwarding, two runs | Target at p99 |
| --- | --- | --- | --- | --: |
| A routed search | 0.8, 33 | 0.6, 2 | 0.6, 2; 0.6, 4 | 10 |
| A routed fix | 33, 126 | 32, 34 | 32, 35; 32, 34 | 85 |
| A plain client's search | 32, 62 | 33, 69 | 33, 63; 32, 65 | 40 |
| A plain client's fix | 124, 154 | 126, 160 | 96, 128; 94, 125 | |
| A street's commit | 299, 463 | 340, 340 | 158, 166; 156, 166 | 145 |

A node outside the zone passes a write with a retry key whole to one inside. If that falls silent, the first serves it as a repeat. Its own refusal then speaks only of its own try, so most become 504.
Writes without a key stay where they arrive, since nobody could repeat them. The forwarder polls twice a second, which tells the other node that the client still waits, so a long landing is not begun twice.

A trace in the simulator showed six round trips even inside the zone. Three confirmed the leader: two for the workspace's record, and one for a recorded refusal. Only the first is needed, since a refusal rewrites the record
and the vote checks that. Two released the workspace's pins one after the other. In the simulator a landing now takes three round trips in the zone and four from outside. A third run on real nodes, whose forwarded landings always release both pins at once, still had a p99 of 164 ms. We did not find that fifth round trip.

**What gained nothing:** sending a fresh read by way of a follower in the reader's own zone, without gathering. The first run with forwarding has it, and the second does not. We did not trace the plain searches that take two round trips.

## The second round trip of a plain search

The simulator shows it on idle nodes, in about one search of twenty, nearly all at two far nodes (`OpenFarZones`). By the code, such a node may send its read by way of a follower in the third zone.
The hedge leaves 8 ms later, arrives first, and has no witness. That makes 8 ms and two round trips, and real nodes had a p99 of 63 to 69 ms. The follower is then shunned for only a second.
Choosing one in the reader's zone had gained nothing on real nodes, so there may be a second cause.
