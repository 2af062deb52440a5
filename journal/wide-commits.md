# Commits on hundreds of shards

## The problem

Six one-core machines with about 600 tiny shards collapsed under a modest load, before any fault: turns of seconds, live
nodes taken for dead, and no recovery until the clients stopped. We had blamed slow machines, and then admission control.
Both guesses were wrong. Three of the same machines, offered half again their peak, kept completing all of it.

A profile of a collapsed node showed 88% in the loop, one turn a second, 11 MB/s to its peers, and no client request served. The
time was in the router, on behalf of `OldestPreparedRequest`. The checker's workload sometimes commits with a receipt for the whole
map. Each part of a commit names all the others, so that any of them can finish it, and each part used that list by itself:

- before forgetting its vote, it asked every other part whether it was still prepared;
- after a second without the outcome, it asked every other part for its vote, and then told them all.

On 600 shards that is 360,000 calls for one commit. They made the next commit take over a second, which set off the second kind. The
simulator never showed it, because it does not count CPU and its maps have a few dozen shards.

## Options

| Option | Calls for N parts on H hosts | |
| --- | --- | --- |
| Each part asks for itself | N × N | What we had |
| One part keeps the outcome, and the others ask only it | 2N | Not built. It changes the rule for forgetting, whose mistakes lose half a commit |
| Each host asks once for all its leaders | H × N | Chosen. The rule and the messages stay the same |

Recovery is also staggered by a part's rank, since whoever finishes tells everyone. A link now stops reading ahead after 50 ms of a turn,
because its limit in bytes meant seconds of work when the messages were small.

| Six machines, 630 shards, `varde check` beside 1,500 operations a second, 45 s | Violations of "progress" | Longest turn |
| --- | --: | --- |
| Before | 90 | 3.0 s |
| After | 0 | Under 1 s |

One run each. `WideCommit.*` counts the calls in the simulator.

## An anchor

Each part still stored the list of the others, so a commit's size grew with the square of its shards, and one could involve 2,000 at most.
Splits could spread a stored polygon further than that, and it could then never be changed or deleted.

Now, of more than eight parts, the first names all the rest and they name only it. We kept the full lists for fewer, since any part can then
abort without the anchor's shard. The rule for forgetting did not change: a committed vote stays while a part that it names is prepared. What changed
is the meaning of `forgotten`. It used to prove that no part was prepared, so a late recovery could announce an abort to all. Now it only
speaks of the asker, and only the asker is told.

The limit on bytes was a second form of the same fault: whole copies of a 60 KB feature in 4,500 shards pass 256 MiB. Copies beyond 8 MiB in all are now stubs.

On one node with 3,301 shards, deleting a polygon that covers them all took 0.02 s. That is one run.

Three nodes showed more that was quadratic. Each group whose hedge won told every group of its host, which was most of the long turns, and each slow call looked through
every replica of its host, which was a tenth of the CPU. That look is now through a flat array. With only the first mended, a patch on 2,855 shards took 0.4 to 2.2 s at a load average of 70, and bystanders waited up to 2.8 s. Much of the rest is
what a host spends on each replica that it wakes.

## Many wide commits at once

On 13 saturated machines with no fault at work, the servers logged 22 answers of 503 or 504 in 20 s. The history checker had just written a feature over its whole map, and two
dozen clients went on editing it. Nine nodes on one machine did not show that. The simulator does, once messages are slow. With 24 fixers, 6 editors, shards of 20 and 10 ms each way, 0 of 4 seeds
had a failed request without that feature, and 2 of 4 with it. At 40 ms they fail without it too.

Wide commits that share a row each win some shards. The oldest waits 100 ms for the others to give way, which is too short once a round takes that long, and then all start again.

| Seeds of 12 with a failed request, with that feature | 10 ms | 25 ms |
| --- | --: | --: |
| As it is | 9 | 11 |
| The older commit waits 1 s | 4 | 6 |
| Retries back off from 30 to 500 ms | 7 | 9 |
| Both | 1 | 10 |

None cured it. [contention.md](contention.md) has what did.
