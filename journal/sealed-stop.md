# The sealed stop

**Problem.** With one node dead, an orderly reboot of a second stopped their shards, and so did any restart in a new container. [No witness can vouch](restart-rule.md#is-there-a-safe-rule-at-all)
after a power cut. But a host that stops in order can decide, before it stops, who must hear of its next life. [The rule](../src/replication/README.md#the-sealed-stop) is beside the code.
On three processes the majority now takes writes 0.4 s after such a start (one run), where it waited for good.

## Options

| Option | Why not, or why |
| --- | --- |
| One custodian for a host, without whom no life counts | A first model without terms found it safe. But a dead custodian would hold up groups that have a majority without both. Not built |
| Custodians for each group that depends on the host, with the peers' records of runs as the spending | Chosen. Barriers and elections are unchanged, and custodians store nothing new |
| Let a custodian in doubt vouch, so that both live nodes may reboot together | Two old disks would vouch for each other, where today they wait. `Seal.NeedsACustodianThatIsSureOfItsOwnDisk` |
| Seal at every stop | With all voters up, nobody knows which will die. Naming one helps in half the cases, and takes the note away in the other half |

## The model

`tests/models/sealed_stop.py ENTRIES TERMS RESTARTS [RULE]` has four nodes, three or four voters, and one disk that may be rolled back. It looks for a lost commit, and for a term that is led twice, which comes a step earlier.

| Bounds | Rule left out | Result |
| --- | --- | --- |
| 2 1 2 | same term | Safe in 11,049,941 states |
| 1 1 3 | same term | Safe in 5,435,389 |
| 1 2 2 | same term | **Broken** |
| 1 2 2 | None | Safe in 7,812,186 |
| 0 3 4 | None | Safe in 7,421,247 |
| 2 1 2 | same term, plain tail | Broken: a barrier is passed among new voters, and the custodian never meets that life |
| 0 1 2 | named custodians; note spends the seal; first run | Each is broken |

The first two rows also hold with every rule, since a rule only takes steps away.

**My wrong guess** was that a unanimous election always tells a custodian of the run. With a fourth voter in the leader's log, the two others suffice, and the custodian's only trace is the term that it voted in.
I had argued the term away, and built the rule without it, before the search with two elections ended.

**A hole that is older than the seal.** With memberships of two allowed, the model breaks without any seal. A leader appends the removal of one of three voters and is cut off. The other two go on. The one that is to stay is rolled back, and
elects the old leader "unanimously". A seal had the same gap. From format 4, a removal that leaves an even number of voters goes through a joint membership, in which the one that leaves still has to vote. That fix is argued: the model has no joint memberships, and the loss was not reproduced on the real code.

**A wait that a tester found.** Under load, 10 of 33 such reboots left a few shards waiting. I took how far a replica had applied from the restart, which does not apply a fork again if the child came first. The seal now records it, and that tester's script then served after 9 of 9, in 0.5 to 1.5 s. The same tester saw a repair append a membership between the seal and the exit, which voids the seal. A move now takes no step that needs a voter that is stopping.
That race remains if the leader never sees the exit, because no connection closes and the node is back within a second; the first form of its test showed that.

**A fork astride the seal.** Under load, 2 of 90 reboots still left shards waiting. The guess was a fork proposed after the seal, but that one cannot commit, and does no harm. In both logs the host had acknowledged a fork, and sealed before it applied it.
A leader now holds forks back as it does moves. That alone left 5 of the 480 timings in `SealBesideAFork` failing, those with a fork already under way, so the host also applies what it holds before it seals.
Then 0 of 160 reboots waited, and a host's last fork came within 150 ms of its seal in none, against 12 of the 90. The median time from the signal to the seal was 1.07 s before and 1.06 s after.
The race remains for a host that needs over two seconds to apply its log, or if a fork that was proposed before the leader heard of the stop arrives only during that wait.

## What it costs, and what still waits

| Case | Why waiting is the only safe rule |
| --- | --- |
| A power cut beside a dead node | As before |
| The other node dies while this one is off | Either of two peers would have to be able to vouch, which the model breaks |
| **New:** a sealed node's process restarts, its custodian is gone, and the absent node is back | The note would let it commit unknown to the custodian, who would later vouch for an image of the seal. |
| A reboot within five minutes of the other voter's orderly stop | It makes no seal. My first version did, and a tester showed the price: of three nodes that were stopped in turn, the first two no longer served by themselves. Sealing and not sealing are both safe, so the time only guesses which node will be back first |
| A kill during the sync of the seal | The note is blanked for that moment, since a disk without the seal would otherwise go on without spending it |

## The other waits of a running majority

| Case | Verdict |
| --- | --- |
| A majority's disks are full | Reads needed the log for the host's ceiling. That now goes into the name of an empty file when the log fails. Two more causes showed only then: placement handed shards over to leaders that could commit no first entry, and cold shards began merges that could not end. Both now wait for room. A shard that loses its leader meanwhile must wait, since an election has to store votes and an entry |
| A node restarts while it lags behind a split | The common way needed format 2, in which this version serves nobody. After a reboot its blank child is the same as one that promised and was rolled back, so it is the power cut again; a seal covers no blank replica. After a mere restart it needs a voter that is silent for 600 ms to 1 s just then. That could be closed by a longer doubt, and is not |
| Stale copies boot first | [Fixed](bugs/old-machines-discredit-their-replacements.md), unless they start with the longer log |
| A shrunk cluster's `--join` names an unknown URL | Let that URL be a node that joined after the disk's image was taken, and is cut off. Disk, options and messages are the same, and serving would lose that node's commits |
