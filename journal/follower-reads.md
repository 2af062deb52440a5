# Reads at followers

## The problem

A place was served by one core until it had been split and copied, which is work for the very machine that has no time. On 120 machines, search p99 was
1,204 ms when the busy towns changed. Two replicas of three held the data and did nothing with it.

Followers now serve only much searched shards, and the thresholds below have changed: see [scatter.md](scatter.md#on-120-machines).

## The first verdict, and why it was wrong

We had tried follower reads and rejected them (`23a9872`, with `VARDE_TRIAL=follower-reads`). They cost more CPU than forwarding in eight runs of nine, and the median search
took 4.35 ms against 0.84. Three things were wrong with that trial.

- All tablets of a generator's thread shared a session, so a token was nearly always newer than the last closed time. A real tablet's is about 600 ms old.
- Followers served always. That pays for three caches and for closures on every shard, also where the leader has time.
- The leader waited for every pending commit before it closed a time, and the follower then waited for the log's slow tick.

It also taught us something that still holds: its first version failed 21 seeds of 200, because stale reads leaked into code that never asked for them. So now only a
client's search can reach a follower, and a refusal raises the session's token.

## The design

A follower asks for a **grant** when a search needs one. The leader answers at once, with a list of its pending parts instead of a wait for them, and sends the log along
without a sync. [The shard's README](../src/shard/README.md) has the argument. The leader keeps every search while it is prompt, and clients spill as it slows (`base/promptness.h`).

Options that were not built:

- **A lock some tens of milliseconds ahead.** Commits would have to go above it, and every host follows the timestamps that it hears of, so cluster time would run fast. It
  gives no newer data either. A lock at the present covers all but the few tokens that are younger than it, and those cost one more request.
- **Spreading every search over three replicas.** That is the first trial.
- **A hot leader that passes searches on.** It would still carry each answer.
- **Readers without Raft membership.** Three readers do not absorb a town that is three times too much for a core (the last rows below). But commits and the reads of
  fixes stay with the leader whoever else reads, so finer shards are the better next step.

## Numbers

"Leaders" is the same build with spilling, hedging and unasked grants switched off by a temporary edit. Shards have their default size. Pairs are two seeds or two runs.

`varde-scale day --nodes 12` at `f3d7f63`, for 10 or 12 s. A simulated core serves about 1,000 operations a second.

| Load | Design | Search p99, ms | Fix p99, ms | CPU an operation, microseconds |
| --- | --- | --- | --- | --- |
| The mix, 3,000 a second | Leaders | 3.7; 4.2 | 9.0; 10.4 | 1,018; 1,045 |
| | Followers too | 3.7; 4.2 | 9.0; 10.5 | 1,029; 1,061 |
| One hot town that jumps, 1,600 | Leaders | 32; 193 | 53; 274 | 1,083; 1,146 |
| | Followers too | 15; 21 | 33; 46 | 1,086; 1,123 |
| | The reads of fixes at followers too | 17; 22 | 33; 44 | 1,122; 1,140 |
| The mix, 3,000, one node 60 ms away | Leaders | 61; 61 | 186; 186 | 1,034; 1,055 |
| | Followers too | 61; 61 | 184; 186 | 1,100; 1,134 |
| One hot town that jumps, 3,200 | Leaders | 2,130; 1,950 | 3,277; 2,753 | 1,264; 1,199 |
| | Followers too | 508; 844 | 713; 1,393 | 1,160; 1,187 |

A distant leader is not cured. Our explanation is that a seldom read shard needs a new grant for nearly each search, and that comes over the same wire. Its leaders must move.
The simulated fixes hardly ever conflict, so they cannot show what an older read costs, and the benchmark keeps them at the leader.

Six one-thread processes, 2 million features, a hot town that jumps every 8 s, 14,000 a second, answers checked and none wrong. The machine's 32 cores were **shared, at load averages of 40 to 85**,
so only the order means much. The first run compares `e32bca9` with its parent, and the others are at `f3d7f63`.

| Design | Search p99, ms | Fix p99, ms | Stalest answer, ms |
| --- | --- | --- | --- |
| Leaders | 365; 2,490; 1,098 | 397; 2,458; 1,163 | 0 |
| Followers too | 85; 1,933; 332 | 88; 2,097; 385 | 176; 147; 125 |

With the hottest leader frozen, at 1,500 a second from 880 tablets, 341 of the 460 searches that were traced in the 0.8 s until its successor came took under 100 ms. That is one run.
The others wait, since a session that has seen something newer than the last grant cannot be answered, and nor can most searches that cross into the dead leader's shard. A shard that
is searched less than about 32 times a second has no recent grant.

## What went wrong

**Spilling from every stall.** The first rule averaged the last eight replies (`e32bca9`). On the crowded machine, the steady mix then took 4 to 32% more CPU, and 8% in the middle of fifteen pairs,
for no better tail. A stall of a few milliseconds was over before anybody acted on it, and the searches went to cold caches. Now replies that come together count as one, a prompt one halves the
estimate, and a silence counts from 10 ms. In three runs side by side, on three nodes:

| Rule | Operations per CPU-second | Followers' searches on two nodes |
| --- | --- | --- |
| Leaders | 7,354; 7,278; 6,853 | 0 |
| The average | 6,834; 6,720; 6,490 | 2,971; 3,640; 2,917 |
| Lasting slowness. Chosen | 7,261; 6,896; 6,404 | 649; 1,269; 1,729 |

So it still cost 1, 5 and 7% there, with search p99s of 35 to 650 ms for every rule. It has not been measured on a quiet machine. The price was a simulated hot town's p99, which rose from 20 and 23 ms to 28 and 27.

**A dead leader clogged the client.** Searches that waited at a follower used up that node's allowance, and the reads of fixes filled the dead leader's without counting as its silence. We found both by
reading while we hunted for followers that seemed idle. They were not idle: the script summed the counters of the wrong ports.
