# Dead followers drew searches

## The problem

A zone of 120 machines was killed under the day, on machines whose hosts took a quarter of their time. The 80 that were left could just carry it. Yet searches waited up to three minutes, and 646,000 operations failed.
613,000 requests were sent again because a connection was refused, evenly over 100 s, although every client knew which nodes were down.

A caller took a dead replica for one with a delay of a second and no load. Beside a swamped leader, a copy counts as roomy unless it is eight times as slow. So once the leader took 125 ms, the dead follower got most of its searches.
Each refusal used up the client's budget for resends, and every other resend then waited in that line. An earlier run with more room had not reached that delay.

A replica that does not answer is now never chosen as a copy, by clients or by nodes.

## Moves that nobody made

The same run's planner began about 200 handovers a second from slow hosts, and gave up most after 5 s. It chose heirs that had lately shed their own leaders, since those had fewest. Leaders refuse such heirs.
Meanwhile those shards counted as moving, so they were neither repaired nor given to their other follower. Hosts now tell the planner that they are sated.

## What was not wrong

We had taken the rebuilding for 40% too slow, by counting shards. Its schedule is in bytes, and it begins with the busiest shards, which are large. It sent 130 MB a second, where eight minutes need about 100.

## The question for 120 machines

**With those two mended, do 80 machines carry the day while they rebuild the third zone? If not, what breaks next?** It takes machines that are all short of time at once.

**They do not.** One run of each, on different machines whose hosts took 23 and 26% of their time:

| A zone is killed under the day | Before | After |
| --- | --: | --: |
| Seconds | 100 | 150 |
| Operations failed | 645,796 | 2,335 |
| Sent again, since a connection was refused | 613,329 | 1,857 |
| ... since a node had too many requests | 329,120 | 944,640 |
| Search p50; p99, s | 0.3; 88 | 1.9; 39 |
| Searches at the nodes 80 s after the loss, thousands a second | 35 | 63 |

What is left is plain overload. All 80 machines were fully used, and served about 65,000 searches a second of the 68,000 that were asked. Searches at followers rose from 8,000 to 20,000, which gains nothing when all hosts are swamped.
We did not change that, since [villages](villages.md) need it.

## The last questions, for 120 and 450 machines

**Where does the final product stand on each row of the target: the day for 30 minutes, the three failures with real power cuts, a lost zone, and three days on 450? At what load does it break, and what breaks?**
Three further machines run one node's share of 12 TB, since that needs a disk that nobody else uses.
