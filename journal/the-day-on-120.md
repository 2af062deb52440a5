# The day on 120 machines

## The question

**With teams kept apart, is the day inside the gates on 120 machines? If not, do the planner's moves help or harm, and what do fewer wake-ups save?**

The day on 120 asks more of each machine than three days on 450, at a quarter of the price. One machine cannot answer it: there a packet costs a few microseconds, and no host takes a node's time.
[The table](where-the-time-goes.md#the-day-on-120-with-teams-apart) has the runs. They shared their machines and their seed.

## What we learned

**One host that held too little lifted the planner's limits for all.** A machine whose host took half its time was given few shards during the load. While any host had under half the mean, no move needed an allowance, so that new nodes would fill quickly.
One plan then began 3,700 moves, of which few concerned that host. The catalogue's leader sent 5.8 MB a second and saturated, and 0.8% of requests were sent again. With tidying off it was 0.02%.
Now only a copy to such a host, or from one with twice the mean, goes beyond the allowance.

**Slow hosts came and went.** Each gave away all its 200 leaders, and was given them back after its probation: about 40 handovers a second in every run.

**Varde's own code is most of what it adds to the floor.** We had blamed packets, and were wrong. The network took 29% of a machine for the floor, and 33% for Varde, whose loop spent 4% more in the kernel. The loop's own code took 17%.
The tunnel cuts what it carries into segments of about a kilobyte, 19,000 a second, so a reply's bytes cost more than the number of messages does.

That is 300 µs an operation, where a saturated loop on one large machine needs about 60. The profile is flat, so we infer cold caches: the loop runs for a moment between two runs of the tunnel.

| Of one loop's samples, with what each calls | % |
| --- | --: |
| The kernel | 29 |
| Searching the store | 8 |
| Standing grants, for 45 searches a second at followers | about 7 |
| The shards' ticks | 6 |
| Applying the log | 6 |
| Heartbeats | 2.4 |

Most shards of a busy map have about 0.001 of a core, and the first step of a heartbeat's loads was at 0.0016. It is now at 0.0064.

## What did not help

Each was tried on a quarter of the machines, beside a quarter without it. The figure is the group's machine time for a request, against its own in the run before, with the plain group's change taken out.
Requests go to the machines that have room, so differences under a tenth mean little.

| Trial | Change |
| --- | --: |
| The loop never preempts the tunnel (`SCHED_BATCH`) | +2% |
| It rests until 1 ms after its last turn began | -8% |
| ... until 3 ms | -11%, and a search took 0.8 ms longer at its node |
| The heap on huge pages | The loop's own code: -2 and -5% |

The share of the machine that was used hardly moved in any of them. None was kept.

## The office

A description waits for every host, and a schema or a new workspace twice. In the floor, one request in 1,000 took over 274 ms, so up to one round of 120 hosts in nine does too; part of that was the generators' own.
**No request that must hear from every host can have a p99 of 250 ms on these machines,** and passing follow-ups through the tree would not change that.
The present could be found without the slowest few, if each host said which teams it shares with them. A lock on a whole collection needs every leader.

## The next question

**Now that wide requests do not wait for the slowest hosts, and swamped leaders are spared, does the office meet its 250 ms? What gives way first under the three failures, and when a zone is lost?**
Those two have not been run since 0.5.0, and one machine cannot make 25,000 commits a second beside the day on 120 nodes.
