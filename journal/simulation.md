# Simulation and the history checker

The problem: show that the promises hold under faults, with a checker that does not take the server's word, and show
that the checker can fail. The workload and checker were written from the API alone, before the transaction code existed.

## How to check serializability

| Option | Why not, or why |
| --- | --- |
| Search for a serial order | NP-complete, and predicate reads make it worse. Not built |
| Infer a dependency graph from list-append values | Finds cycles among item reads, but an empty search box leaves no edge, and phantoms are the point. Not built |
| Replay in the server's timestamp order, on a plain model | Chosen. Linear, and exact for predicates. A lying timestamp can only cause a failure, never hide one |

Replay needs every commit's outcome and timestamp, also after a lost reply. A request with a retry key is repeated once
all earlier tries are dead. One without inserts a mark, whose ETag gives the timestamp. Without marks, the keyless
path, which has one participant fewer, would go untested.

A first thought was to demand that each client's timestamps rise. That is stricter than the promise: without a token, two
searches in different places may come from clocks that differ. The checker asks instead whether a read misses a change
that had been acknowledged, or shown to that client.

## What it found

The first 60 seeds ran whole clusters without a crash. These are the bugs in the database, in the order found.

| Bug | How it showed | Fixed in |
| --- | --- | --- |
| **Not serializable:** a workspace moved a feature, read it in its new place, and still merged with a change to a field that it had read. Dependencies were tested against the base only | 3 seeds of 1,000, no fault needed. The model keeps each read with the writes that it saw; the server did not | a677f82 |
| Holds vanished at a split or handover | A held and rebased commit was refused, in 9 of 400 calm seeds | a677f82 |
| An expired read by id listed the hash of a client's id | "conflicts", 1 seed in 60 | a677f82 |
| A shard stayed without a leader for ever, three ways: a guessed successor named as leader, a fork's guessed leader stuck in the map, and a host that suspected itself after a quick restart | "progress", 1 seed in 100; the third by `LostData` | e63a217, 1c38f0d, c7f6905 |
| A transaction got 410 when the horizon passed its receipt between two reads | A status that the API rules out; 2 s windows made it reachable | 3349806 |
| **Lost update:** two workspaces each kept "mine" over a deleted feature, and the second never listed the first, whose geometry lay outside its reach | 1 seed of 1,500 | a70f288 |
| The newest `upTo` lapsed in a workspace with a `bbox`: the review's pin missed the homes of the clashing features | 2 calm seeds of 1,500 | 9e35ef3 |
| Answers later than 10 s, six ways: calls to a local shard leader, and to a local catalogue leader, had no timeout; a workspace's record was read under a fresh deadline; and three waits before or after the work added up | A timer around every request, up to 1 seed in 60 | f8b8f69, 3dd3d22, 4ad9a14, 9c3cd9a and later |
| A node whose clock was behind called a valid snapshot invalid, and answered a search of the present with 410 | 1 seed in 1,000; the 410 only once clocks could race | fc40c74 |
| **Deadlock:** a shard frozen for a merge answered no inquiry, and its neighbour could not absorb it until a part that needed one was resolved. Both stayed down for ever | 1 seed in 600, only once random splits made small shards under load. 15,000 seeds had passed just before | 9e6fea7 |
| A listing of conflicts was served unpinned when the catalogue was overloaded | 1 seed in 5,000 | 59ebfa0 |
| With a session token and a racing clock, a refusal left out a clash that had been acknowledged to another client | 1 seed of 7,000 | b6c99e6 |
| A workspace's search that stalled for longer than the window got 410 | 2 seeds of 7,000 | b6c99e6 |
| A repeated workspace commit got 410, most likely because an earlier try had released the pin that it was reading at | 1 seed of 100,000 | 82321af |

The deadlock had two rejected fixes. A frozen shard cannot refuse an unvoted part by itself, since its heir may later accept
that part. The neighbour cannot resolve it from the frozen shard's votes either: two merges can each wait for the other's
frozen shard. So the neighbour declines in its log, and the frozen shard thaws.

No seed lost an acknowledged commit, or gave a wrong answer on the live map. One wrong answer that the seeds missed was
found by reading: a write could overtake an insert at a shard that held only a copy (`overtaking_test.cc`). Clients
always searched before they wrote, which waits for the outcome. Now they sometimes write again at once.

## Where the checker was wrong

Each of these raised false alarms, and each is now a stated limit in `docs/reference/guarantees.md` or a plain correction.

- 429 without a fault. With 128 KiB of memory it is right.
- Exact conflict lists for receipts older than the window, and a `base` outside a workspace's `bbox`. The history is gone.
- That a hold guarantees the next commit. The promise is three rebases.
- That a cursor survives any pause, or a catalogue that takes over a second; and the same for `upTo`.
- That a refused commit leaves the base alone. It may have merged first.
- That a workspace's reads are judged under its first, its last, or the then current edits. It is any of them.
- That a request which outlasts a 2 s window keeps its history; that a list of splits takes 10 s at most.
- A scripted test corrupted three copies with no repair in between, and expected an answer.

## Making it able to fail

The first mutation run "caught" all 24 rules. At least five of those catches were an unrelated, open bug. The script now
demands that the same seed pass with the rule in force. Then four rules escaped 1,500 seeds.

| Change | Effect |
| --- | --- |
| Strike when a randomly chosen *kind* of message is sent, cut nodes off with resets, and let clients give up early | `ceiling`, `new-leader-floor` and `confirm-leadership` are caught, within 900 seeds |
| Several nodes lose power together, and stay down for 25 s after the clients stop | `remember-outcomes` is caught, after 400 to 2,300 seeds |
| Racing clocks, reading back each commit at once, and clients nearer than peers | Meant for `fresh-reads-wait` and `floor-above-commits`. It caught neither in 3,000 seeds, but found the 410 above |
| Scripts | Those two and `merged-reads` are caught every time |

`fresh-reads-wait` hides because confirming leadership takes a round trip, in which the outcome arrives anyway.
`floor-above-commits` hides because a shard votes in the past only if one of its own premises has changed, and nearly any
read lifts the ceiling over the commit.

500 seeds run 94% of the lines of `raft`, `replica`, `store`, `catalog`, `shard` and `db`. A seed costs about 0.25 s of CPU for
1,100 requests and 36 simulated seconds. The profile is flat, with `malloc` on top. Each seed is its own process, so
that a failed assertion is one verdict and not the end of a batch.

## A second look at what was not checked

Listing the promises afresh showed that the checked workload was not the one that clients run. It spoke only GeoJSON, never
upserted, never took a backup, and no answer had more than a few dozen features, so no search or landing ever took two slices.

| Added | Found |
| --- | --- |
| Binary pages and commits, the single-feature routes, upserts, versions, reused retry keys, answers of thousands | Nothing of their own in 17,000 seeds. I had expected the binary ids or the versions of landed features to be wrong |
| A backup in 30% of seeds, restored to a second simulated cluster | **A restore stalled the new cluster's catalogue** if the backup's time was ahead of its clock, for as long as the difference: 6 seeds of 2,000, fixed in e9e7ef9. A backup that began at a node with a slow clock got 410: 1 of 6,000, fixed in 7ca5832 |
| Merely other random draws | The stalled workspace search again. The earlier fix had left out the case where the deadline passes too: 905234e |

One seed in 30,000 still failed. A racing clock takes the cluster's time ahead, all nodes lose power, and a search of an idle
shard then picks a snapshot below a horizon that its node has not heard of. The answer is right, and the next page got 410.
I first left that as a limit, thinking that the cure was a disk write on idle hosts or a search that waits for the catalogue. But only
a search with a second page need wait, and only on a host that the catalogue has not answered since it started. The script for that
found a second cause: the catalogue resumed from its horizon, not from its newest tick, so the horizon could leap past every clock.

A restored workspace is checked by cutting its recorded steps at the backup's time. Comparing the restored cluster with the
source at that snapshot would have been simpler, but needs a pin on the source, which hides any fault in the backup's own pins.

Real sockets had never met a partition. A relay between the nodes would close or buffer where a network drops, so each node
got a network namespace, with `nft` to drop packets and a small `tmpfs` to fill. libfaketime cannot start beside jemalloc,
hence `tests/wrong_clock.c`. Only emulated machines lose unsynced writes, but they take eight minutes, so they stay out of `make test`.

## Guarding a round of speed work

While the read path, the commit path and replication were rewritten for speed, fresh seeds ran against each new state of the
code, and each change to the protocol was read.

| Bug | How it showed | Fixed in |
| --- | --- | --- |
| **Half of an acknowledged commit was lost.** Votes had moved from a tree to a Boost deque (e82b402). Erasing an empty range of that moves each record onto itself, which emptied its list of other parts. The vote was then forgotten while another shard, back from an outage, still had to ask | One seed, after 26,000 had passed with the bug in place | 943650b |
| A repeated workspace commit got 404 if the first try landed while it was listing clashes | 1 seed in 40,000 | d7f4395 |
| A fresh read hung if its group shrank to one voter while it waited for confirmation | 1 calm seed in 50,000 | 29e48b1 |
| The stalled workspace search, a third time, now outside the reading of the page. Retrying at each place had been the wrong fix; the whole request now turns a late 410 into 503 | 1 seed in 50,000 | 5cc5460 |

Later batches found two more. A search of the present got 410 when every node had restarted with its clock below the horizon
(382b1fd). And once refusals of keyed writes were final, a slow commit's passing 410 became final too (7fcd416).

The worst miss was the checker's own. It took a refusal after an unanswered try for an unknown outcome, as the guarantees then allowed,
and a fix was applied twice on 120 machines. Making the checker strict changed nothing in 2,000 seeds, because simulated
requests never overtook each other. With abandoned tries delivered late, 9 of 718 failed, and none after 611d028.

I had read the deque change and passed it, since the logic was the same. The few hundred seeds that precede a push could not have
caught it either: even with `remember-outcomes` switched off altogether, it takes about 2,000. So a change to how votes are
kept needs tens of thousands of seeds, and `shard/tests/state_test.cc` now tests the records directly. My first guess was the restart rule,
because the seed also rolls a disk back; logging each command that one transaction met showed otherwise.

## Fresh seeds on old code

After 75,000 seeds without a wrong answer, the next 32,000 on nearly the same code gave three failures.

| Bug | How it showed |
| --- | --- |
| **Acknowledged commits were lost** in a cluster with one replica. A lone voter led a term before its ballot was synced, crashed, and led the same term again. Its learner kept the first life's entries at those places, and then the shard moved there | Seed 11012788 at 41112cd: two power cuts and a failing sync during a move |
| **A workspace's commit got 409 though it had landed.** A shard told a repeat that "the workspace has been committed" with the code of a conflict | Seed 11008767. It hid because the checker believed no 409 after an unanswered try, except the last |
| A write that raced its workspace's commit got 410 for 404 | Seed 11011719 |

The first had been there from the start. The replication tests had lone voters and had crashes, but never both.

## A machine that stays dead

On separate machines `varde check` once gave no verdict: it was still dialling a destroyed server 418 s after its time. Five processes in namespaces reproduced that.

| The checker, after one of five machines has gone | Finished after |
| --- | --- |
| As it was | 353 and 661 s |
| Learning unknown outcomes side by side, and with the second cause below mended | 197 and 254 s |
| Failing tries at an unreachable machine at once, while one watcher dials it | 27 to 34 s, in four processes |

I had blamed the learning of outcomes, but most of the time went to long paged searches, which chose a node for each page and waited 2 s for the dead one.
The second cause was that every passing client drew the same random numbers. With the seed of the run that never finished, each began at the twelfth server, which was the dead one.

Those runs also found a real stall (see [consensus.md](consensus.md)), which showed that the simulator had never let a node stay dead. `--destroy` does, and found two
more. I first made it the ending of some ordinary seeds. A review pointed out that these then no longer had to recover without an operator, so it is a mode of its own.

The same batches found a workspace without a pin, which blocked every backup. Its coordinator had stalled between the pin and the record, and the sweep for orphaned pins came between.
Checking again after the commit would not do, since the coordinator may die first. Both now insert one row, and only one can.

## Three losses that no seed could find

Release 0.1.0 lost acknowledged commits in three ways with one bad disk, after some 100,000 seeds had passed. Scripts against real processes
showed them. More seeds would not have helped: the simulator had been fitted to the limits that the design admitted, so it tested the argument's premises nowhere.

| Loss | Why no seed could meet it |
| --- | --- |
| Blank successors of drained voters revive a shard | One fixed node lost data, one node at most was drained, and no node stayed off while its replicas moved |
| A peer's testimony passes a rollback | A rollback of under a second was left out on purpose, and so was one of a node that was down. No firewall went on refusing connections |
| An image from the one-node days founds a second cluster | Only clusters that were founded with three nodes lost data |

Keeping to one unlucky node had been the easy way to keep faults in a minority. Now any node may lose data, and a ledger admits a loss only if every
group can bear it. It learns of repairs from `/cluster`, as an operator would, so a status that hides a bad disk also fails a seed.

The wider simulator was built on 2811bec, which has the rules of 0.1.0. The table counts wrong answers among seeds 1 to 20,000, of which the 5,864 long-lived ones were played.
A seed counts for the first loss or the third if its log shows a leader under an outdated membership, and for the second if it passes once testimony is switched off.

| Loss | The first seed | Seeds that find it | One in |
| --- | --: | --: | --: |
| A revived shard | 1,551 | 5, two of them without any image | 4,000 |
| Testimony | 49 | 16 | 1,250 |
| The lone founder, where it had a clue to the others | 250 | 77, stalls included | 260 |

Seed 14,178 plays the first script almost step by step. Most rollbacks that testimony passed in these seeds were under a second long; the longest was 4 s.

With independent faults, 8,000 seeds showed the second loss once. It needs three things together: a node misses commits, a second loses them, and the third is away
when the first returns. So a loss now often follows another node's outage and coincides with a third's. Likewise a node is often drained because it is off.
A flipped bit mostly fell into the zeros at the end of a young log, which also let a scripted test of corruption pass or fail by luck. Flips now avoid zeros.

Played side by side on a busy machine, 1,000 seeds took 215 s of CPU, against 223 s for 0.1.0's simulator.

The new rules failed these seeds in turn. Each is now a script, most of them in `growth_test.cc`.

| Bug | How it showed |
| --- | --- |
| After a blackout, two new replicas of the catalogue lacked each other's address. Neither could make its run known to the other, and only the catalogue could have told them | A stall for good, in 5 of 6,000 seeds |
| A lone replica that was left over from an old image made every restart rename the disk again, which voided the repair of the others | A stall for good after one more loss, in 1 of 14,800 long-lived seeds |
| **Commits were lost.** While the catalogue had no leader, a drained node's old image, a blank disk and a node that had long been off revived their groups. A host now reads other nodes' caches until the catalogue answers | 1 of the same 14,800 |
| **A second cluster.** A drained founder got no pings, so its note did not say that it had company | 1 of 11,900 long-lived seeds |
| `/cluster` did not count the catalogue's replica among those that wait, so it showed a disk as repaired too soon | A stall for good after the next loss, in 1 of 18,000 long-lived seeds |
| Nor did it count a blank replica that had been dropped because nobody called it | The same, in 1 of 8,500 |
| **A second cluster.** A node that had never heard of the growth answered the founder's roll call, which cut its listening short | 1 of 18,000 long-lived seeds |

The last is only narrowed: if such a node is all that the founder reaches, it looks like the founder's first newcomer. Seeds therefore keep such nodes away, but only from a founder that has no names to ask and has not yet met its peers.

So is the third. If those three nodes reach nobody who knows better before they vote, they cannot tell their state from one replaced disk and two reboots.
Two disks of that former membership are then bad at once, so the ledger counts an image against the groups of its own time.

## One seed in 100,000: a coincidence of call numbers

Seed 38,766 at `4a58913` had no fault but a rolling upgrade. Ten seconds after it, one lane of node 3 got no answer from node 1 for the rest of the run.
We suspected that day's changes, which were cancelled reads and pages that end early, and read both for a livelock. Both guesses were wrong, and the bug was in 0.1.0 too.

The trace showed that only one lane was affected, and only towards hosts that had known its earlier life. A print in the filter for repeated calls settled it: the new life's calls
began at `5bdfe64d8e57`, and the old one's had reached `5bdfe72803fa`. The filter tells lives apart by the bits above the lowest 28, and a life began at a random 48-bit number.
So two lives shared a range once in 2^20, and half of those began lower and looked like old repeats. 100,000 seeds hold about that many restarts, and so does a fleet in some years.

Lives now begin at 63 bits, which costs two bytes a call and makes it once in 2^35. A test with 10,000 lives of one caller failed at life 1,702 before the change.
The other random identifiers that must not collide have 52 bits or more, apart from a disk's, which has 31 and is compared only with the same node's earlier disks.

## What it cannot see

Work takes no simulated time, and an offloaded job is atomic unless a crash cuts it short. So data races, starvation on a
busy core and bugs in `runtime/` are left to the sanitizers and to `tests/failures/test_faults.py`. Faults begin after the cluster has formed,
and no machine's memory is ever turned back.

One stall is unexplained. During a bulk load on one real node of four lanes, at 15c333c, a shard stayed without a leader.
It did not recur in 17 more loads, nor in 1,200 seeds of that shape.
