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
