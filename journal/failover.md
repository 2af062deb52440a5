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
