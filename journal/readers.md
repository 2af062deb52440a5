# Standing readers

## The problem

The busiest town takes 18% of the traffic, and may be a village. Its 14 shards stand on 42 hosts in a cluster of any size, and [finer cuts](spreading.md) make every search of it cross more borders.
Copying after it has become busy is too late. And on 450 real machines a packet cost 135 µs at each end, so copies that wait must be nearly silent.

## Learners, or something beside Raft

| | Raft's learners | Beside the group (**chosen**) |
| --- | --- | --- |
| Idle packets | Members ping each other four times a second. With 24 partners that is 96 pings for a host that now sends 16, and more, since learners also ping each other | One message for a pair of hosts in 45 s, and one in 8 s if a log has grown |
| An entry | Is logged, synced and acknowledged | Is applied |
| The log | Is kept until every member has it | Half a minute or 2 MB is kept, if there is room |
| Doubts, overrides, last copies, seals | Each rule needs a case for them | None knows of them |
| A restart | They go on | They are copied again |

We compared these by reading the code, and built only the second. It reuses the leader's log in memory, the snapshots' transfer and pace, `ShardState` and `Follower`.
Not being a member cost two things that we had not expected. A deleted collection's fence is logged only for members that missed it, so a feed names the leader's revision.
And an index does not name an entry after an override, so a copy is tied to the overrides that were known.

A reader could poll, which leaves the leader without state. We counted three packets for an exchange against two, and polls go on when nothing changes. So leaders push.

## Who reads what

- **The number** is the study's: a shard with a share *s* of a place has *s* × hosts / 4 copies. Shares come from the cutter's sample, so readers appear only after two of its rounds. At 120 hosts that gives a village of 14 shards none.
- **Partners** are a circle of 32 to 63 hosts by id, in place of 24 for each leader. Neighbours share a circle, so most changes of leader make no new pair.
- **Adjoining shards** share a reader's host where their leaders share a circle, which at 450 hosts is one pair in 14. Circles and runs of adjoining shards pull against each other, and we did not measure the other choice.
- **The catalogue** keeps readers in each shard's claim, so no new command was needed. Every map lets the upper part of a split inherit them at once.

## Who is asked

The old rule gave each other copy 2% of the searches for each point of load. With eleven, a leader at 65% would have given away nine tenths, and paid for eleven streams of grants.
Now the share is what two would get, and the helpers grow from two at 70% to all at 88%. Routes list readers only while a shard is popular.
We first gave them a header of their own. Putting them at the end of `Varde-Readers` needs less code, and works for clients that exist.

## What the checker catches

| Rule that is switched off | A script | Seeds |
| --- | --- | --- |
| `reader-grant`: it answers 100 ms beyond its grant | Yes | The 22nd |
| `reader-split`: the upper part goes on beneath the lower's grants | Yes | None in about six minutes on one core |
| `reader-gap`: it skips a lost feed | Yes | None in two minutes |

Our first script for the split caught nothing: the planner had moved the parts apart, and made the reader a voter. No test fails without the check of the fence's revision.

## A busy village, in the simulator

450 nodes and a map of 20 million features, thinned a hundredfold, in 5,312 shards. They got 14,242 readers. One village of 13 shards takes 32,000 searches a second from rest, which is its share of three times the day.
There are **no fixes and no other traffic**, so the mean is of a cluster that is otherwise idle. One seed, and no answer is checked.

```sh
varde-scale day --nodes 450 --features 20000000 --settle 100 --hot-city --rank 110 --rate 32000 --fixes 0 --seconds 5 --most-readers 9   # or 0
```

| | Without | With |
| --- | --: | --: |
| Hosts that hold the village; the smallest, of 4 shards | 39; 12 | 87; 48 |
| Searches done in the first second | 25,400 | 31,741 |
| Saturated hosts, in each second | 10, 23, 18, 11, 5 | none |
| Search p50; p99 in the first second, ms | 106; 3,506 | 20; 557 |
| The same in the whole run | 24; 2,949 | 1.9; 377 |
| The most asked host over the mean, in each second | 17, 16, 24, 13, 10 | 10, 15, 18, 21, 9 |
| Messages for an operation, with the pings of 450 hosts | 2.36 | 2.10 |
| Of those, a second: feeds, subscriptions and requests of readers | | 1,852; 190; 178 |
| Splits in 5 s | 30 | 21 |

Readers keep up from the first second, and **still miss the gate of 10 ms by far.** What stands in the way:

- **Crossing.** For each two searches, more than one more goes to another host, with readers as without. The readers of adjoining shards hardly ever share a host, so the circles cost more than we had guessed.
  Try a place's readers in runs on hosts of their own next, since an idle pair now costs so little.
- **Loads are stated late.** A host measures over half a second, and until then its leader gets everything. That is probably the first second's tail.
- **Leaders still split, and the planner still moves them,** though nothing is saturated. The most asked host was worst in the seconds in which they did.
- **Fixes.** With the usual mix at 36,000 a second, we stopped both runs after over ten minutes, in which neither had finished the operations of its first second. So we did at 204,000 a second over all towns.
  We did not find the cause. A thinned village has under 300 features for 4,000 fixes a second, so it may be their conflicts. **The day with a village is not measured.**
