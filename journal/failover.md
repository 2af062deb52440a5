# A silent leader, replaced within a second

## The problem

A frozen node's shards stopped for 1.24 s. The target is a second, without deposing a leader that only stalls. A test demands that a stall of 700 ms cause no election.

## What was tried

| Option | Result |
| --- | --- |
| 700 ms of silence instead of 1 s | The slowest operation on 120 simulated nodes took 0.80 and 0.86 s instead of 1.27 and 1.22. But the last ping may be 250 ms old when a stall begins, so the test failed |
| Leaders always ping twice a tick, and 840 ms | Doubles an idle cluster's traffic from leaders, which another test forbids |
| **The same, only while the leader writes to its log.** The ping says so | Shards serve 0.85 s after the freeze |
| Every host at work pings twice | No gain with real processes: 1.04 s both ways |

The last row was a wrong guess at why writes still took 1.04 s. The time went in the node that forwarded them. It gave up on the silent leader, asked it again because it knew no
other, slept 100 ms, and then waited 50 ms for an answer that could no longer matter. Without those waits, the slowest write after each of 12 freezes took 0.95 s as the median and
1.10 s at worst (`leader_death.py --features 1M --rate 12000 --freeze`, on a machine at a load average of 90). The script's threads used to add 0.2 s of their own, and now it has none.

In a large cluster a forwarding node asks each replica at most once a second, so a new leader now tells those who have asked.

## The ten seconds after the election

On [120 machines](the-day.md) a fault cost about ten seconds, and so did a change of towns while a zone was lost. Their samples and the simulator showed four causes.

- **Each client found each shard by a forwarded request.** A zone leads 8,000. Traffic between nodes stayed at 2.6 times its usual bytes for each node, on one and a half times the requests.
  A node now lists what it has lately gained or lost, in a header of a reply that it sends anyway. A tablet that works in a few shards gains nothing by that. The benchmark's tablets share their routes, as an application's users do.
- **Hot shards could not leave a saturated pair.** Adjoining shards share a team, so a handover only went to the other survivor. A new team was refused for giving up the zone that was silent. After the grace, repairs took the sender's whole budget.
- **The planner took a dead host for an idle one** until three heartbeats were missed, and gave it work. It now stops when followers replace a host that it has not heard for 0.8 s. Some orders still leave before that.
- **The follower that missed its leader last won every election,** once the other had campaigned twice. That would be the busier one. A test of the core shows it, but it changed nothing in the three simulated seeds that we tried without it.

The knobs are in `87a2cd5d`, which loads a simulated cluster once and forks for each trial. 30 nodes, 25 million features and 13,500 operations a second, with moves priced as on 120. A zone is cut off, and the towns change 6 s later.

| Seeds 2, 3 and 4 | Seconds of 15 with a search p99 over 100 ms | Microseconds an operation |
| --- | --- | --- |
| As it was | 12, 10, 9 | 1,268; 1,270; 1,283 |
| Lists of changes alone | 10, 5, 8 | 1,215; 1,210; 1,221 |
| All four causes mended | 7, 3, 8 | 1,222; 1,208; 1,217 |
| **And cheaper moves of small hot shards. Chosen** | 8, 3, 5 | 1,249; 1,233; 1,235 |
| Many small handovers instead, at most a tenth of a core to an heir | 7, 7, 7 | 1,224; 1,210; 1,216 |
| As chosen, but one distant host replaces the dead one | 6, in seed 2 only | 1,233 |

The choice between the third row and the fourth rests on one seed. In seed 2 the chosen row's worst second after the change had 729 ms, against 455 as it was.

**Shedding many small shards at once collapsed,** as it had [before](scatter.md). We thought that the lists had made handovers cheap enough. Without a cap, search p99 rose to 3.7 s and stayed there, where it was 13 to 24 ms with no such pass.
The planner runs many times on one set of figures, and a saturated host understates its shards. We take that for the cause.

**The lists first hid a dead leader.** A client gave up the requests that waited there only when another request went round it, and now none did. Some waited 16 s. A node that loses four ranges without a word is now probed.

**One frozen node is no better on the whole.** At 17,000 a second, with the median machine 69% busy, seeds 2 to 8 had 1, 1, 1, 5 or more, 1, 3 and 3 such seconds before. Now they have 3, 1, 1, 2, 1, 3 and 2.
A host still has four peers. More would spread the inheritance, but each costs rounds and pings, and we did not try it.

**A zone's cut still misses its aim on 120 simulated nodes.** At 38,000 a second it cost eight such seconds in one seed. In another, which was cut 3 s after a cold start, neither build recovered within 15 s.
Half the survivors are saturated for two seconds by the backlog, and the busiest then work theirs off slowly. Fixes failed there too, 109 before and 217 after. The log of such a run is full of conflicts, since one stored feature stands for 400.
