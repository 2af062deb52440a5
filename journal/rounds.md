# Fewer rounds for the same commits

## The problem

A fix cost four times its floor, and the target was to halve it. The profile of [fixes alone](write-path.md) is flat. In the mix at 55% load one part
stood out: three nodes synced their logs 790 times a second for 1,050 commits. The log's thread took 10% of all CPU, and waking it and the packets about 6% more.

Everything ran on a 32-vCPU VM at load averages of 20 to 55, with no hardware counters. Rivals ran at the same time on the same three cores, with the same seed.
Counts of syncs repeat well. CPU figures vary by 3%, and latencies only meant something in `varde-scale day`.

## What was tried

The mix without long edits at 8,000 a second, on 600,000 features, with the gap between rounds fixed at 10 ms. Three pairs of runs for each row.

| Change | Syncs a commit, without | With | Operations per CPU-second |
| --- | --- | --- | --- |
| A commit waits for its round before it votes | 0.57, 0.55, 0.60 | 0.53, 0.53, 0.57 | +4.8, +1.3, +0.9% |
| A host that joined the last round is slower to begin the next | 0.54, 0.51, 0.53 | 0.47, 0.47, 0.46 | +0.2, +1.9, +0.6% |
| `O_DIRECT` for the log | 0.48, 0.52, 0.50 | 0.50, 0.51, 0.50 | -1.4, +0.3, +1.4% |
| All three | 0.58, 0.56, 0.57 | 0.48, 0.48, 0.51 | +0.6, -1.5, -0.5% |

So syncs fell by a seventh, and **the gain in CPU is below the noise**. I had expected 8%. Fixes alone gained 0.4, 1.0 and 3.5% under 96 clients, whose rounds were large already.
The target is missed.

**Waiting before the vote.** A commit used to wait in the log, where each search that touched it sent the round off early and waited for the sync. Now it is in nobody's way.
That matters more as searches grow: at 10,000 to 12,000 a second and a gap of 12 ms it saved 10 to 24% of the syncs. In the simulator at 78% load, a search's p99 fell from 6.3 to 5.6 ms,
and a fix's went from 19.5 to 19.7. The price is conflicts, since a fix's search no longer sees a commit that is waiting. In the mix they rose from 0.1 to 0.2% of fixes, and to 0.5% or more in runs with stalls.
A commit that has lost time already waits in the log as before, so a queue for one feature moves as fast.

**One host begins.** A round sets off those of its followers, so all three timers then rang within a moment of each other, and hosts synced twice. The simulator shows no gain from the cure.

**`O_DIRECT`** takes a small sync from 258 to 233 µs of CPU by itself. It is kept for [bulk loads](bulk-load.md). A restart now reads the log from the disk.

## What lost

| Option | Result |
| --- | --- |
| The host that begins a round puts off its own sync by 2 ms (`d2adbff`) | Syncs fell from 0.36 to 0.29 a commit. But in the simulator a fix's p99 rose from 19.7 to 22.8 ms, where the gate is 25. A longer gap buys about as much |
| The whole request waits for the round, so that its code runs warm | No different from waiting before the vote |
| The longest gap from 60% load instead of 80% | 1.5% less CPU in the simulator, and a fix's p99 again 22.8 ms |
| The program's code on huge pages | 0, -7 and -13% on fixes alone |
| Flushing a much searched memtable while it still grows | Within 1%, either way |
| A filter for the files of retry records | Not built. Only the leader still probes them, and all of its look-ups for the vote were 0.8% of a fix in a run of 20 s |

## Messages

`varde-scale day --nodes 30 --messages` counted 6.4 messages of consensus for each commit. A commit needs two, the entry and its answer. The third replica's copy, the notices of commit and their answers
leave with the pings, and the simulator prices them at about 1% of the CPU. Votes and outcomes between nodes were 0.08 a commit. An outcome could wait for a ping too, but searches would wait for the outcome.

On three busy nodes, packets that ask for no sync outnumber those that do: about 150 a second for each host, against 100. By the code, most are grants that nobody asked for. Sending all of a host's
grants together is untried.
