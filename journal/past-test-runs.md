# Past runs of the fault tests

These figures stood in the manual's page on testing. They are of earlier commits, so they are kept here as they were written.

## Measured

Unless it says otherwise, on one shared machine of 32 cores.

| What | Result |
| --- | --- |
| Seeds 1 to 85,000 at `703a2dc`: 74 million requests | Six failed: three waits, which are [known issues](../docs/operating/troubleshooting.md), and three times one mistake of the checker |
| `--destroy`, 783 seeds, near `97a9bef` | One waited for an operator, within the [limits](../docs/internals/replication.md#limits) |
| Rules caught when switched off | 54 of 54 |
| The river, simulated: 572 runs, with a fault after each event of the commit | All or nothing. Writable again after a median of 0.01 to 1.3 s, by kind of fault, and 2.2 s at most |
| A leader dies, simulated, 50 times each | Killed: 0.015 s at most. Without power: 1.25 s at most |
| A node is killed or frozen at peak load | See [performance.md](past-performance.md#a-node-dies) |
| `FAULT_SECONDS=60 FAULT_SEED=5 pytest tests/failures/test_faults.py` | 373,000 requests, 43,000 commits and 2,500 landed workspaces, with no violation |
| `make test-guests`: five emulated machines | 35,000 requests and 2,400 commits, with no violation |

### On separate machines

On virtual machines in three zones, with clients on three four-core machines. The histories are at `e5570fa`. The rest had one-core servers,
at `4b2f33c`, or at `70e688b` where marked † and `1257636` where marked ‡.
The network is a tunnel that takes part of each core, and processors differ by up to a factor of two.

**Histories.** One run of 816 s with TLS and accounts, on 12 servers and a thirteenth that joins. Three have two cores and threads, and the others one.
The map has 150,000 features, shards split at 1,500 and at keys that a client picks, and the recent window is 60 s. At least 543 splits, 340 merges
and 1,908 moves of replicas took place, among 203 to 453 shards. The median server's cores were 98 to 99% busy.

The faults come in turn: power loss on one server, seven times, and on two, a kill, a pause, a zone cut off, a one-way partition, clocks 3 hours ahead and 5 behind,
a lossy network, power loss on all, and a wiped, a slow and a full disk. Then all servers restart, each once `varde status` exits with 0. Last, two zones are cut
off from each other, and as that heals, the server that founded the cluster is destroyed in the third.

The Python clients share no code with Varde, and replay their acknowledged commits against every answer.

| Client | Checked | Wrong |
| --- | --- | --- |
| `varde check`, two processes, and a third with `--calm` during the restarts | 248,000 requests, 33,000 commits and 1,687 landed workspaces | No wrong answer. The third outlasted the calm, and reported a 503 from the last partition as a breach of "progress" |
| `varde bench`, 4,000 operations a second | 164,000 answers, 830,000 writes and 231 landed long edits. One fix gave up after 20 conflicts; the slowest took 87 s | None |
| Python: transfers across some 30 shards, with receipts and retry keys, and fixes in one town | 11,440 transfers, 13,407 fixes, 1,690 snapshots and 4,001 repeated keys. A pin of the whole map was read 11 times | None |
| Python: long edits that read the whole town | 53 landed, after one hold or two. Their 108 listings had exactly the 17,398 clashes | None |
| Python: a client is killed during its hold | 73 times. Each workspace was refused for exactly the phantom planted in it, and then landed. The phantom's write waited 9.2 s at most, but for two whose server lost power and one whose client stalled | None |
| Python: blind changes to one small feature, and one over 44 to 75 shards | 11,586 changes, against 24,700 reads of any part and the change feed | None |
| `varde backup`, during a power loss and during the destruction | Verified, restored to five nodes and to one, and checked | None |

By the servers' metrics, every 503 and 504 came during a fault or within 4 s of its end. None came during the restarts, or after the third `varde check` wrote a feature
over the map that the other two were editing. In the seven power losses, the longest gap in writes to 42 shards that the server led was 0.87 s as the median, and 1.25 s at worst.

Before the faults, crowds changed the two features for 35 s. Only 429 refused them, and none of their answers took over 6.5 s.

| 50 clients change | Commits a second | For each client | 429s | The slowest commit, with its repeats |
| --- | --: | --- | --: | --: |
| The wide feature | 5.1 | 2 to 7 | 111 | 25 s |
| The small one, meanwhile | 40 | 25 to 31 | 0 | 1.8 s |
| Either or both, afterwards | 6.8 | 1 to 10 | 75 | 41 s |

**`varde bench` fell behind with no fault at work.** For 50 s after the restarts its searches had a p99 of up to 8 s, and its fixes of up to 45 s, while the Python transfers
were answered within 2 s. Its median search stayed near 10 ms. The cause is not known; a suspect is the C++ client, which keeps as few as two requests under way to a slow node. The same run at `e43ebef`, on other machines, did not show it.

A shorter run at `745ce59` had 6 servers and a seventh that joined, half the map and load, and 210 s of power losses, a pause, partitions and wiped disks. The same clients found nothing wrong,
`varde check` in 124,000 requests. Every 503 and 504 came during a fault or within 2 s of its end. One 503, from a cut-off server, took 10.4 s.

At `4b2f33c`, busy one-core servers that restarted 5 s apart under 5,000 operations a second, without waiting for `varde status`, gave no 504 and a p99 of 2.6 s at most.

**A leader dies.** Of 12 servers under 10,000 operations a second, which keep them about 85 to 90% busy, one fails every 8 or 11 s and returns 3 s later.
A client writes to up to six shards that it led, to six others, and to a river over five or more, which two more clients change through the failing server.
The longest gap between acknowledged writes, until 2 s after the return (7 s after a restart), as the median and the worst:

| The server | Times | Its shards | Other shards | The river |
| --- | --: | --- | --- | --- |
| Is paused | 13 | 1.23, 1.27 s | 0.10, 0.18 s | 1.29, 1.65 s |
| Is cut off | 13 | 1.20, 1.24 s | 0.10, 0.20 s | 1.37, 2.41 s |
| Loses power, and soon resets connections ‡ | 50 | 0.90, 1.12 s | 0.09, 0.18 s | 1.22, 2.44 s |

In the power losses, on 182 to 243 shards, every restarted server was handed leaders within the time watched, and no shard's longest gap over 0.3 s began then.
The load's slowest search or fix took 3.1 s, and 4.3 s as the load began, before any fault. No operation failed, and none of 18,900 checked answers was wrong.

**Stops and losses.** No operation failed in any of these, and no checked answer was wrong.

| | Operations a second | The slowest search or fix |
| --- | --: | --: |
| One of 12 servers is destroyed † | 8,000 | 1.2 s |
| 12 servers restart in turn, also under `varde check --calm` | 8,000 | 1.3 s; 1.6 s as the load began |
| 11 restart in turn, after the twelfth was destroyed † | 12,000 | 5.3 s |

**Overload.** † Three servers with a closed-loop peak of 8,087 operations a second are offered 16,200 for 15 s. None was taken for dead, and
none of 7,700 checked answers was wrong.

| Clients | Connections to each server, at most | Completed, as a share of the peak |
| --- | --: | --- |
| Pooled, with retries | 432 | 123, 107, 110% |
| `--no-retry --most-connections 2000` | 18,000 | **45, 47, 44, 33%** |
| `--no-retry --most-connections 900` | 8,100 | **58%** |

In the last two runs the servers had no idle time: Varde had 21 to 32% of the core, the tunnel 24 to 32%, and the host withheld about 30%.
The peak, measured again after them, was 6,240.
