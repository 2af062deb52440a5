# The restart rule

Testimony, which the first half of this entry defends, was overturned: see [Exact evidence only](#exact-evidence-only). Its last version is `5e22282`.

## The problem

A disk that is empty, or restored from an image, passes every checksum. If its replica votes, a stale third replica
can be elected and commits vanish. But refusing every restarted replica would break two things that users expect:
everything returns after a power cut, and writes resume when one of two crashed nodes is back.

## Options

| Option | Why not |
| --- | --- |
| A new identity for an empty disk | Says nothing about an old one, which looks like any restart |
| Recover from a majority of others before taking part | Never returns after a power cut on all |
| Peers' testimony alone | Has a blind spot on every restart, and no witness survives a power cut |

I kept all three exits of the starting design, but ordered them. The two exact ones, a barrier entry and a unanimous
election, run always. Testimony is used only while another voter is down, so its blind spot matters only when a
rollback and a second failure coincide. [The argument](../src/replication/README.md) is beside the code.

## What turned out simple

"Ask all the others and catch up with the newest" needs no protocol of its own: it is an election that must be
unanimous. And treating every blank replica as being in doubt makes a wiped disk, a new learner and a replica
that is added again one case. Corruption in the log became a fourth.

## Wrong guesses

- *A round of confirmations is enough to readmit.* It is with three voters. With five, a forgotten vote can still
  elect someone afterwards. It must be an entry, which makes that candidate's log too short.
  `Doubt.TheBarrierVoidsAForgottenVote` plays this.
- *A unanimous vote is enough.* Not if some votes were cast before the restart. The pre-vote now collects the
  doubts, and the real vote must show the same ones.
- *Unanimity is safe enough to need no more.* With two disks wiped it elects a stale survivor without a word. That
  is outside the promise, but peers often know, so voters now say when they are known to have lost data.
- *A child of a sound parent is sound.* A parent can be readmitted before it has replayed an old fork, whose child
  this host has forgotten. Only forks after the barrier count.
- *A witness that saw the connection close saw everything.* One that was paused reads old pings and then the
  close. So it needs a recent round trip. And one that lost sight of the dead host may have missed a whole life of
  it, so it must have kept being refused.

The first two and the last two came from working through the argument, not from a failing run.

## The counter

The design had a counter that ticks on disk all the time. That is four syncs a second on every idle host. The
number of the last durable batch does as well, except after a rest, when an hour-old image has the number that the
peers last heard. So the first sync after a rest sends a ping at once.

I first pinged every 100 ms while writing, to narrow the blind spot. With eleven peers that is 110 packets a second
each way, so it went back to the regular 250 ms. The stated limit, one second, allows for lost pings.

## What it cannot do

If two of three machines lose *power* and one returns, the shard waits for the other. The survivor saw only silence.
It cannot tell that from being cut off while the two went on committing, and one was then restored to an image from
the moment of the cut. I looked for a way to tell them apart by what is on the disk, and there is none: the two
disks are the same.

### Trying it anyway

Power cuts are common, so I later built the most cautious rule I could think of. A survivor that was never paused, and
that had heard the returning host a second before it called it silent, vouches if the disk has about as many batches
as it last heard of. The hope was a blind spot like testimony's: a second of rollback, stated in the guarantees.

| With that rule | Result |
| --- | --- |
| Two lose power and one returns | Writes resume |
| `LostData`: the third is cut off, 20 commits, a rollback to just before the cut | **All 20 acknowledged commits lost**, and searches answer 200 without them |
| The same with a corrupt disk | It serves too |
| 1,500 seeds | None failed, so only the scripted tests guard this |

The two blind spots differ in kind. Testimony can lose what happened in the last second before a death that it saw.
This rule needs the *image* to be from within a second of the silence, but then loses everything from the whole
partition, which may be hours. And taking an image just before something risky is what operators do. A ticking counter
does not help, since the image holds it too. `RestartRule.PowerLossOnTwoLooksLikeARollbackBehindAPartition` plays the
two histories side by side.

What would work is a witness outside the three: before committing without a replica, a majority records that in the
catalogue, as Kafka does with its in-sync set. It puts the catalogue in the path of every failover, which must work
without it, and in a cluster of three it is on the same machines. File times would expose a copied folder, but not a
restored volume. So the shard still waits, and `trust-disk` is how a person who knows it was a power cut says so.

### Is there a safe rule at all?

Not one that keeps "a majority is enough to commit". Let A and B be cut off from everything else, with clients on their side, and commit. Then
both lose power, and B returns with an image from the moment of the cut. Every other machine, however many there are, has seen exactly what it
would have seen had the power failed at the cut, and B's disk is the same. A rule that resumes in one history resumes in the other.

So A and B would have to wait for some third machine before they commit without C, or stop by their clocks when they hear none. The first
stops a shard that has its majority whenever the witness is away too, and in a cluster of three the only third machine is C. The second makes
durability depend on clocks. Even then the survivor could not vouch for the last moments, since most entries are committed before the third
replica has them. Only a counter that a restored disk does not roll back, such as a TPM's, tells the histories apart. Nothing was built.

## Blank voters that nobody could repair

A shard that moves between threads has two voters on one node. When that node lost its disk and all restarted, the leader had forgotten
its commit index, so its state did not yet have those voters, so it would not send them a snapshot, so it could not commit.

| Option | Why not, or why |
| --- | --- |
| Make the commit index durable before each change of members | A sync more on every replica, and a rolled-back disk forgets it anyway |
| Send snapshots that do not name their receiver | The rules for removal and tombstones rest on the opposite |
| Infer it: every membership in a log but the newest is committed | Chosen. One line, and nothing is stored |

It needs a lost disk, so it is not what left a shard of one healthy node without a leader (see [scale.md](scale.md)).

## Two replaced disks

Only a peer that had kept running could tell a node that it had lost data. So if two disks were replaced and the third node restarted too, the election was
unanimous, and a stale survivor took over without a word. That is outside the promise, but the manual said that the shard waits.

Calling every blank replica lossy is wrong: one lost disk beside one node that missed a split would then need an operator. So a node that takes over an id
marks its folder until it is refilled. My first mark was for good, and covered only blank replicas. A review showed both wrong: a disk replaced long ago then counted as
a second loss, and one snapshot ended the lossiness before the entries had followed. Two disks that are merely old still cannot be told from a power cut.

## A leader that nobody could tell

Seed 35,009,378 stopped a shard for good. Its leader was cut off, and the other two elected one of themselves and moved a replica to a fourth node. Then the new leader lost its disk.
When the network healed, the old leader knew two members: one had deleted its replica, and the other was blank and gladly followed it. It could commit nothing, so nothing was lost. But the fourth node,
which had the whole log, was refused every trial vote, because both the others had a leader. A trial does not raise terms, and a leader asks only its own members for theirs.

Now a replica that has a leader takes the term of a candidate's last entry, which proves that a later leader existed (`745ce59`). The candidate's own term would also do, but a node that merely
lost an election could then unseat a sound leader. Neither was measured against the other.

## Exact evidence only

Three scripts lost acknowledged commits at `5e22282`, each with at most one bad disk in any live group.

| Loss | What I had assumed |
| --- | --- |
| A firewall's resets made a witness vouch for a rollback as long as the partition: 140 of 140 commits | That a closed connection followed by refusals is a death |
| A node returned after its partners were drained and replaced. Their blank replicas elected it, and routers followed the higher term | That tombstones last. They go with the disk |
| An image from the one-node days founded a second cluster | That a lone voter has nobody to ask. I had even written that down, as a limit |

I had also stated a window of a second as a limit. It lost commits in 19 of 36 tries. A limit that loses data is a bug with a footnote.

### Ending a doubt without a third node

| Option | Why not, or why |
| --- | --- |
| Nothing: always wait for all replicas | Exact and simple, but a crashed process beside one dead node would stop the shard |
| A note outside the data folder that a reboot clears | Chosen. A store to mapped memory after each sync, with no system call |
| The batch's hash in the note | Empty batches of two histories have the same hash. A life's random name and the batch's number cannot collide |
| Delete the note at a clean stop, to leave no litter | Then a planned restart beside a dead node waits |
| Count a mismatch of the note as a known loss | A cold restore of all three folders would need the operator |

The note has a hole that the file does not: a node moves to another machine, and later the old machine is started, with disk and note in perfect
agreement. I first tried to record every run in the Raft log, as diskless recovery does with crash vectors. It needed a special case at unanimous
elections that I could not prove, so I dropped it. Treating a moved folder as a new disk would make moving a whole cluster need the operator. Peers now record runs, in their
own logs.

### The dead shard

| Option | Why not, or why |
| --- | --- |
| Every blank replica counts as lost data | One lost disk beside one node that missed a split would need the operator |
| Recover tombstones from the catalogue | Not enough alone: the same three nodes may be the old catalogue too. Kept as the second rule, for images, whose disks keep their names |
| Name each voter's disk in the membership | Chosen. It also replaced the `refilling` mark and the `lossy` flag |

Routers now order leaders by membership before term. That had a use that I did not plan. After an override, routers may know a higher term than the survivor's,
and I wrote code to make the survivor outbid it. The test passed without that code, because recording the new disks raises the membership's version. I removed it uncommitted.

### The lone voter

A file of acquaintances in the data folder is rolled back with it, so the evidence must come from the note, from `--join` or from the peers. The cluster therefore calls a silent founder, and
a node that knows nobody listens for two seconds after a reboot. That is the whole price for a single node. What remains is proved undecidable in the README.

### Seed 36,014,853

One search got 503 for 8 s, long after healing. The router on node 1 named node 2 as the leader of term 3, while node 1's own other thread led term 3. Node 2 had really won that term, with the vote of a blank
replica. Then node 2 was rolled back, and the blank replica was dropped after ten idle seconds, vote and all. Nobody remembered term 3, so it was led twice, and a router never trades a leader for another of the same term. I had taken it for
a slow clean-up, because of the 2 s window. Blank replicas now keep their votes; `Disks.ATermIsNotLedAgainAfterARollback...` fails without that.

### Still open

- Two copies of one folder that run at the same time.
- A stale twin combined with changes of membership behind a partition. The argument about runs assumes that the twin's voters overlap those who recorded the newer run.
- A diverged node that gains empty joiners before it meets its cluster is no longer a lone voter, and is not detected.

## Files that a restart swept too early

Seed 79,069 at `0265bd0` lost a data file of a lone replica. A restart reads the log's last batch from the page cache and writes it again, but it removed every file that no checkpoint named at once.
That batch had replaced a checkpoint, the disk refused to sync it, and a power cut brought the old checkpoint back without its files. The code was the same in 0.1.0.

Putting off the whole sweep would leave a full disk with no room to write that batch. So files that any record of the log names are held until it is durable, and the rest go at once.
A first script of 300 crashes passed without the fix; the kept one crashes 30 times in each run, and fails in its first.
