# Pins reach the catalogue through a tree

On 981 machines the catalogue refused 9,000 workspaces in 15 s. Each opening cost its leader a refresh and a submission, and it sent every host every pin.

Relays now batch both, with a round every 50 ms after a burst of eight. In the simulator, 2,000 openings on 60 nodes took 4,000 requests to the leader before, and under 500 after.
A workspace without a box, tracking or sharing needs no refresh at all.

## It lost on small clusters

I first used it above 16 hosts ("Take pins and refreshes to the catalogue through a tree"). Its leader saved nothing in one run on 90 nodes (2.43 and 2.46 processor seconds), so I made the top hosts batch too, and doubled the gap.
`scripts/bench/openings.py --nodes 60`, 10,000 openings in 10 s, on three shared cores, three runs in turn:

| | Before | With the courier |
| --- | --- | --- |
| The leader's processor seconds | 2.67, 2.11, 2.06 | 1.51, 1.49, 1.70 |
| All nodes' | 15.0, 17.5, 18.1 | 23.2, 22.6, 24.9 |
| p50, ms | 4, 10, 77 | 223, 270, 693 |
| p99, ms | 45, 217, 1,580 | 1,904, 1,548, 3,189 |

All opened. The later build has other changes too, among them that an opening lists its overlaps, and the cores were nearly full. But two errands over two levels can wait 200 ms by design.
So it is now used only above 128 hosts, where heartbeats have deputies too. On 140 real nodes all 10,000 opened in each of three runs, and cost the leader 1.5, 1.8 and 1.0 processor seconds.
The nodes and the client filled their four shared cores, and p99 was 10.4, 10.6 and 0.8 s. **It has not been measured with cores to spare,** nor beside the day's load.

## Counting nodes

A new leader has heard nobody, and showed 1 of 59 nodes as up. The status now asks those through the tree of hosts, as does the roll call without a catalogue.
By reading, placement does not move the catalogue's leader for being slow, so its changes during rebalancing were probably elections on starved cores. That was neither reproduced nor changed.

## A slow catalogue fed its own backlog

At five times the day, 13,198 steps of long edits were refused because the catalogue had too many writes waiting. There were four ways to make more work from slowness.

- A repeat of a waiting proposal was logged again. It now joins the first. A joined entry is older than its parcel, so it cannot confirm the leader for a refresh.
- After 2 s a host went round its relay. It now asks for a sign of life after 0.25 s, and waits up to 8 s while it gets one.
- An opening with a box gave its refresh one second, and then got 503. No reading of the code had shown that, but the first test did. It now has four.
- Each retry drew a new id, and so a new pin. The id now follows from the key and a period of at most 30 s, and a retry takes an earlier try's pin as its base.
  An id from the key alone would come back after its claim had expired, or after the pin had been cleared as an orphan.

| In the simulator. The changes were not counted apart | Before | Now |
| --- | --- | --- |
| Of 1,000 openings on 140 nodes, while the catalogue's replicas keep stalling for 450 ms: opened | 902 | 1,000 |
| Entries in its log | 1,155 | Under 1,050 |
| Submissions that went round the tree | 267 | Under 10 |
| Editions for 30 repeats of one opening | 60 | Under 5 |

`openings.py --nodes 140 --workspaces 15000 --within 20` **showed no gain** on four shared cores, in one run each. All opened both times. p99 was 20 s before and 32 s after, and the leader took 3.4 and 3.7 processor seconds.
The nodes were short of cores there, and the catalogue was not the limit.

The shards' list of pins was to be updated in place. But a clean-up needs only the pins up to the horizon, and a new one of those keeps nothing more. So the list is made once for each tick, from old pins alone, and
openings do not touch it. That was not timed. Each clean-up still copies it, and an opening with a box still walks every pin to list its overlaps.
